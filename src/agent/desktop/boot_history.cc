#include "agent/desktop/boot_history.h"

#include <algorithm>
#include <ranges>

#include "agent/control/control_json.h"
#include "common/async/async.h"
#include "common/json.h"
#include "common/log.h"

namespace bootcache {
namespace {

constexpr const char* kBootHistoryFileName = "boots.v1.jsonl";

Status append_to_file(FileSystem& file_system, const std::string& path, ByteSpan bytes) {
  const auto file = TRY(file_system.open_file(path, OpenMode::kCreateIfMissing));
  const std::uint64_t size_bytes = TRY(file->get_size());
  return file->write_at(size_bytes, bytes);
}

bool matches_filter(const BootRecord& boot, const BootFilter& filter) {
  return (!filter.desktop || boot.desktop == *filter.desktop) &&
         (!filter.label || boot.label == *filter.label) &&
         (!filter.since || boot.start_time + boot.duration >= *filter.since) &&
         (!filter.until || boot.start_time <= *filter.until);
}

}  // namespace

BootHistory::BootHistory(EventLoop& loop, LocalStorage storage, std::size_t max_boot_count)
    : loop_(loop),
      storage_(std::move(storage)),
      max_boot_count_(max_boot_count),
      saver_exits_(loop) {}

Task<> BootHistory::load_boots() {
  const Result<Bytes> content = co_await run_blocking(loop_, storage_.executor, [this] {
    return storage_.file_system.read_file(storage_.get_path(kBootHistoryFileName));
  });
  if (!content) co_return;
  for (const auto line : std::views::split(to_text(*content), '\n')) {
    ++file_line_count_;
    Result<BootRecord> boot = decode_json<BootRecord>({line.begin(), line.end()});
    if (!boot || boot->desktop.empty()) continue;
    if (boot->state == BootRecordState::kBooting) boot->state = BootRecordState::kIncomplete;
    insert_boot(boot.take_value());
  }
}

void BootHistory::record_boot(BootRecord boot, bool should_save) {
  if (should_save) unsaved_boot_ids_.insert(boot.boot_id);
  insert_boot(std::move(boot));
  if (should_save && saver_scope_.is_empty()) saver_scope_.spawn_task(run_saver());
}

std::vector<BootRecord> BootHistory::list_boots(const BootFilter& filter) const {
  std::vector<BootRecord> matches;
  std::ranges::copy_if(boots_, std::back_inserter(matches),
                       [&](const BootRecord& boot) { return matches_filter(boot, filter); });
  keep_latest_boots(matches, filter.max_count);
  return matches;
}

Task<> BootHistory::wait_until_saved() {
  while (!saver_scope_.is_empty()) co_await saver_exits_.wait_for_notification();
}

void BootHistory::insert_boot(BootRecord boot) {
  const auto old_boot =
      std::ranges::find(boots_.rbegin(), boots_.rend(), boot.boot_id, &BootRecord::boot_id);
  if (old_boot != boots_.rend()) {
    *old_boot = std::move(boot);
    return;
  }
  boots_.push_back(std::move(boot));
  if (boots_.size() > max_boot_count_) boots_.pop_front();
}

Task<> BootHistory::run_saver() {
  while (!unsaved_boot_ids_.empty()) {
    const bool must_rewrite = file_line_count_ >= 2 * max_boot_count_;
    std::vector<BootRecord> boots;
    std::ranges::copy_if(boots_, std::back_inserter(boots), [&](const BootRecord& boot) {
      return must_rewrite || unsaved_boot_ids_.contains(boot.boot_id);
    });
    unsaved_boot_ids_.clear();
    file_line_count_ = (must_rewrite ? 0 : file_line_count_) + boots.size();
    const Status status = co_await run_blocking(loop_, storage_.executor, [&] {
      std::string lines;
      // The newline comes first, to end any torn line.
      for (const BootRecord& boot : boots) lines += '\n' + encode_json(boot);
      const std::string path = storage_.get_path(kBootHistoryFileName);
      return must_rewrite ? storage_.file_system.replace_file(path, to_bytes(lines))
                          : append_to_file(storage_.file_system, path, to_bytes(lines));
    });
    if (!status) log_warning("boot_history_not_saved", "error=\"{}\"", status.error().message);
  }
  saver_exits_.notify_all();
}

void keep_latest_boots(std::vector<BootRecord>& boots, std::uint64_t max_count) {
  std::ranges::sort(boots, {},
                    [](const BootRecord& boot) { return std::tie(boot.start_time, boot.desktop); });
  if (boots.size() > max_count) boots.erase(boots.begin(), boots.end() - max_count);
}

}  // namespace bootcache
