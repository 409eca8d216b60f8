#include "cluster/fetch/transfer_queue.h"

namespace bootcache {

TransferQueue::Entry::Entry(TransferQueue& queue, const VersionDigest& digest,
                            std::size_t owner_index, Demand& demand)
    : queue_(queue),
      transfer_(queue.add_fetch({demand.get_priority().is_preload(), digest}, owner_index)),
      observer_(demand, [this](const Priority& increase) {
        const bool is_preload = transfer_->lane_key.is_preload;
        if (!transfer_->start_time && (is_preload ? !increase.is_preload() : increase.is_awaited()))
          queue_.start_transfer(*transfer_);
      }) {}

TransferQueue::Entry::~Entry() { queue_.remove_fetch(*transfer_); }

Task<> TransferQueue::Entry::wait_for_start() {
  if (!transfer_->start_time) co_await transfer_->start.wait_for_notification();
}

TransferQueue::TransferQueue(Runtime runtime)
    : loop_(runtime.loop),
      transfer_count_(runtime.metrics.add_counter(
          "bootcache_cluster_bulk_transfers_total",
          "Groups of planned blocks that were requested from one node together.")),
      block_count_(runtime.metrics.add_counter("bootcache_cluster_bulk_blocks_total",
                                               "Blocks in those groups.")) {}

std::shared_ptr<TransferQueue::Transfer> TransferQueue::add_fetch(const LaneKey& lane_key,
                                                                  std::size_t owner_index) {
  Lane& lane = lanes_[lane_key];
  std::shared_ptr<Transfer>& transfer = lane.open_transfers[owner_index];
  if (!transfer || transfer->block_count == kMaxTransferBlockCount) {
    transfer = std::make_shared<Transfer>(loop_, lane_key, owner_index);
    lane.queued_transfers.push_back(*transfer);
    schedule_dispatch();
  }
  ++transfer->block_count;
  return transfer;
}

void TransferQueue::remove_fetch(Transfer& transfer) {
  const auto entry = lanes_.find(transfer.lane_key);
  Lane& lane = entry->second;
  if (transfer.start_time) --lane.started_block_count;
  if (--transfer.block_count == 0) {
    transfer.unlink();
    close_transfer(lane, transfer);
  }
  if (lane.started_block_count == 0 && lane.queued_transfers.empty()) lanes_.erase(entry);
  schedule_dispatch();
}

// The delay lets the caller add the rest of its fetches first.
void TransferQueue::schedule_dispatch() {
  if (!std::exchange(is_dispatch_scheduled_, true))
    callbacks_.post_callback([this] { dispatch_transfers(); });
}

void TransferQueue::dispatch_transfers() {
  is_dispatch_scheduled_ = false;
  const TimePoint now = loop_.get_time();
  while (!window_.empty() && window_.front().start_time <= now - kTransferTimeout)
    window_.pop_front();
  std::size_t block_count = 0;
  for (const Transfer& transfer : window_) block_count += transfer.block_count;
  while (Lane* const lane = select_lane()) {
    if (block_count >= kWindowBlockCount) {
      const TimePoint expiry_time = window_.front().start_time.value() + kTransferTimeout;
      timeout_timer_ = loop_.start_timer(expiry_time - now, [this] { schedule_dispatch(); });
      return;
    }
    block_count += lane->queued_transfers.front().block_count;
    start_transfer(lane->queued_transfers.front());
  }
}

TransferQueue::Lane* TransferQueue::select_lane() {
  Lane* best_lane = nullptr;
  bool is_best_preload = false;
  for (auto& [key, lane] : lanes_) {
    if (lane.queued_transfers.empty() || lane.started_block_count >= kMaxStartedBlockCount)
      continue;
    if (best_lane == nullptr || std::pair(key.is_preload, lane.started_block_count) <
                                    std::pair(is_best_preload, best_lane->started_block_count)) {
      best_lane = &lane;
      is_best_preload = key.is_preload;
    }
  }
  return best_lane;
}

void TransferQueue::start_transfer(Transfer& transfer) {
  Lane& lane = lanes_.at(transfer.lane_key);
  lane.started_block_count += transfer.block_count;
  close_transfer(lane, transfer);
  transfer.unlink();
  transfer.start_time = loop_.get_time();
  window_.push_back(transfer);
  transfer_count_.Increment();
  block_count_.Increment(transfer.block_count);
  transfer.start.notify_all();
}

void TransferQueue::close_transfer(Lane& lane, const Transfer& transfer) {
  const auto entry = lane.open_transfers.find(transfer.owner_index);
  if (entry != lane.open_transfers.end() && entry->second.get() == &transfer)
    lane.open_transfers.erase(entry);
}

}  // namespace bootcache
