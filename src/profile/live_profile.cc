#include "profile/live_profile.h"

namespace bootcache {
namespace {

constexpr std::size_t kMaxSequenceCount = 16;

std::size_t get_length(const LiveProfile::Sequence& sequence) {
  return sequence.blocks->get_blocks().size();
}

}  // namespace

void LiveProfile::append_leader_block(LiveBlock block) {
  if (append_block(block)) unshared_blocks_.push_back(block);
}

Task<bool> LiveProfile::exchange_blocks(bool requests_leadership) {
  const MethodCall call{
      .method = kExchangeProfileMethod,
      .argument = encode_profile_request({.digest = digest_,
                                          .cursor = cursor_,
                                          .requests_leadership = requests_leadership,
                                          .new_blocks = std::exchange(unshared_blocks_, {})})};
  const Result<std::string> encoded_reply = co_await cluster_.call_owner(digest_, call);
  // A failure grants nothing, because every host's leader would add readahead to an overload. In a
  // cluster without nodes, a host has no other boots to follow.
  if (!encoded_reply)
    co_return requests_leadership&& encoded_reply.error().code == ErrorCode::kFailedPrecondition;
  const Result<ProfileReply> reply = decode_profile_reply(*encoded_reply);
  if (!reply) co_return false;
  cursor_ = reply->cursor;
  for (const LiveBlock block : reply->new_blocks) append_block(block);
  co_return reply->grants_leadership;
}

bool LiveProfile::append_block(LiveBlock block) {
  for (const Sequence& sequence : sequences_) {
    if (sequence.blocks->find_position(block.block_index)) return false;
  }
  auto sequence = std::ranges::find(sequences_, block.sequence_id, &Sequence::id);
  if (sequence == sequences_.end()) {
    if (sequences_.size() == kMaxSequenceCount) {
      const auto shortest = std::ranges::min_element(sequences_, {}, get_length);
      block_count_ -= get_length(*shortest);
      sequences_.erase(shortest);
    }
    sequences_.push_back({block.sequence_id, std::make_shared<BootProfile>()});
    sequence = std::prev(sequences_.end());
  }
  if (block_count_ == BootProfile::kMaxBlockCount) return false;
  ++block_count_;
  return sequence->blocks->append_block(block.block_index);
}

ProfileReply LiveProfileLogs::exchange_profile(const ProfileRequest& request) {
  const TimePoint now = runtime_.loop.get_time();
  Log& log = find_or_create_log(request.digest);
  log.last_request_time = now;
  for (const LiveBlock& block : request.new_blocks) {
    if (log.distinct_blocks.append_block(block.block_index)) log.blocks.push_back(block);
  }

  const bool knows_log = request.cursor.log_id == log.id;
  // Every host takes its boot for the first one until it has seen the log.
  const bool grants_leadership = request.requests_leadership && (knows_log || log.blocks.empty()) &&
                                 now >= log.next_leadership_time;
  if (grants_leadership) log.next_leadership_time = now + kLeadershipInterval;

  const LiveBlocks& blocks = log.blocks;
  const std::size_t known_count =
      knows_log ? std::min(request.cursor.block_count, blocks.size()) : 0;
  return {.cursor = {log.id, blocks.size()},
          .grants_leadership = grants_leadership,
          .new_blocks = {blocks.begin() + known_count, blocks.end()}};
}

LiveProfileLogs::Log& LiveProfileLogs::find_or_create_log(const VersionDigest& digest) {
  const TimePoint now = runtime_.loop.get_time();
  if (!logs_.contains(digest) && logs_.size() == kMaxLogCount) {
    logs_.erase(std::ranges::min_element(
        logs_, {}, [](const auto& entry) { return entry.second.last_request_time; }));
  }
  const auto [entry, is_new] = logs_.try_emplace(digest);
  Log& log = entry->second;
  if (is_new || now - log.creation_time > kLogLifetime)
    log = {.id = runtime_.random(), .creation_time = now};
  return log;
}

}  // namespace bootcache
