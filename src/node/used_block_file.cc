#include "node/used_block_file.h"

#include "common/async/async.h"
#include "common/log.h"

namespace bootcache {
namespace {

constexpr const char* kUsedBlockFileName = "used-blocks";
constexpr std::string_view kUsedBlockFormat = "bootcache-used-blocks-1";
constexpr Duration kUseSaveInterval = 1min;
constexpr Duration kUseSaveTimeout = 2s;
constexpr Duration kUseReadTimeout = 10s;
// The main loop runs other callbacks after this many records.
constexpr std::size_t kUseBatchRecordCount = 2048;

struct UseRecord {
  Fingerprint fingerprint;
  std::uint64_t use_period = 0;
};

Result<std::vector<UseRecord>> read_use_records(const LocalStorage& storage) {
  const Bytes bytes = TRY(storage.file_system.read_file(storage.get_path(kUsedBlockFileName)));
  ByteReader reader(bytes);
  if (reader.read_string() != kUsedBlockFormat) return std::vector<UseRecord>();
  return reader.read_array<UseRecord>();
}

Status add_use_records(const LocalStorage& storage, std::vector<UseRecord> records,
                       std::size_t max_record_count) {
  std::ranges::sort(records, {}, &UseRecord::fingerprint);
  const std::size_t new_count = records.size();
  for (const UseRecord& record : read_use_records(storage).value_or(std::vector<UseRecord>())) {
    if (records.size() >= max_record_count) break;
    if (!std::ranges::binary_search(std::span(records).first(new_count), record.fingerprint, {},
                                    &UseRecord::fingerprint))
      records.push_back(record);
  }
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_string(kUsedBlockFormat);
  writer.write_array<UseRecord>(records);
  return storage.file_system.replace_file(storage.get_path(kUsedBlockFileName), bytes);
}

}  // namespace

UsedBlockFile::UsedBlockFile(EventLoop& loop, LocalStorage storage, MemoryCache& memory,
                             bool is_enabled)
    : loop_(loop), storage_(std::move(storage)), memory_(memory), is_enabled_(is_enabled) {
  if (is_enabled_) tasks_.spawn_task(save_periodically());
}

Task<> UsedBlockFile::save_blocks() {
  if (!is_enabled_) co_return;
  // A slow write is not cancelled, because the next one must not overlap it.
  const Future<Status> write = start_task(loop_, tasks_, write_changes());
  if (co_await write.wait_until_ready(kUseSaveTimeout) && !write.get_value())
    log_warning("used_blocks_save_failed", "error=\"{}\"", write.get_value().error().message);
}

Task<> UsedBlockFile::visit_blocks(std::uint16_t max_age, MemoryCache::UseVisitor visit) {
  if (!is_enabled_) co_return;
  const auto records = co_await apply_timeout(
      loop_, run_blocking(loop_, storage_.executor, std::bind_front(read_use_records, storage_)),
      kUseReadTimeout, make_error(ErrorCode::kTimeout, "the disk does not answer"));
  if (!records) co_return;
  for (std::size_t index = 0; const UseRecord& record : *records) {
    if (memory_.get_use_age(record.use_period) <= max_age)
      visit(record.fingerprint, record.use_period);
    if (++index % kUseBatchRecordCount == 0) co_await sleep_for(loop_, 0s);
  }
}

Task<> UsedBlockFile::save_periodically() {
  while (true) {
    co_await sleep_for(loop_, kUseSaveInterval);
    co_await save_blocks();
  }
}

Task<Status> UsedBlockFile::write_changes() {
  const AsyncMutex::Lock lock = co_await write_mutex_.acquire_lock();
  std::vector<UseRecord> records;
  std::uint64_t checksum = 0;
  co_await memory_.visit_used_blocks(
      loop_, UINT16_MAX, [&](const Fingerprint& fingerprint, std::uint16_t use_period) {
        records.push_back({fingerprint, use_period});
        checksum += compute_checksum(view_object_bytes(records.back()));
      });
  if (checksum == saved_checksum_) co_return {};
  const std::size_t max_record_count = memory_.get_capacity_bytes() / kBlockSize;
  CO_TRY(co_await run_blocking(
      loop_, storage_.executor,
      [storage = storage_, records = std::move(records), max_record_count]() mutable {
        return add_use_records(storage, std::move(records), max_record_count);
      }));
  saved_checksum_ = checksum;
  co_return {};
}

}  // namespace bootcache
