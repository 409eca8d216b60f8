#include "overlay/journal_provider.h"

#include <set>

#include "common/log.h"

namespace bootcache {
namespace {

// A host that flushes less often needs no journal. The number doubles with each failed creation.
constexpr std::uint64_t kRequestsPerCreation = 8;
constexpr std::uint64_t kFreeBytesPerJournalByte = 64;
constexpr std::uint64_t kMinJournalBytes = 1 * kMiB;

}  // namespace

std::shared_ptr<CommitJournal> JournalProvider::request_journal() {
  const MutexLock lock(mutex_);
  if (journal_ && journal_->is_retired()) retired_journal_ = std::exchange(journal_, nullptr);
  // A holder of the retired journal could link to it after remove_unused_journals has looked.
  if (journal_ || is_creating_ || !retired_journal_.expired()) return journal_;
  if (++request_count_ < kRequestsPerCreation << failure_count_) return nullptr;
  request_count_ = 0;
  is_creating_ = true;
  const std::uint32_t journal_id = random_() % UINT32_MAX + 1;
  storage_.executor.submit_work([this, journal_id] {
    const Result<std::shared_ptr<CommitJournal>> journal = replace_journal(journal_id);
    if (!journal) log_warning("journal_not_created", "error=\"{}\"", journal.error().message);
    const MutexLock work_lock(mutex_);
    journal_ = journal.value_or(nullptr);
    failure_count_ = journal ? 0 : failure_count_ + 1;
    is_creating_ = false;
  });
  return nullptr;
}

Result<std::shared_ptr<CommitJournal>> JournalProvider::replace_journal(std::uint32_t journal_id) {
  TRY(remove_unused_journals());
  const std::uint64_t free_bytes =
      TRY(storage_.file_system.get_disk_space(storage_.directory)).available_bytes;
  const std::uint64_t max_bytes =
      free_bytes / kFreeBytesPerJournalByte / kMinJournalBytes * kMinJournalBytes;
  if (max_bytes == 0) {
    return make_error(ErrorCode::kNoSpace, "'{}' is nearly full: free_bytes={}", storage_.directory,
                      free_bytes);
  }
  return CommitJournal::create_journal(storage_, journal_id, std::min(size_bytes_, max_bytes));
}

Status JournalProvider::remove_unused_journals() {
  FileSystem& file_system = storage_.file_system;
  const std::vector<std::string> names = TRY(file_system.list_directory(storage_.directory));
  std::set<std::string> unused_names;
  for (const std::string& name : names) {
    if (name.ends_with(kJournalSuffix)) unused_names.insert(name);
  }
  for (const std::string& name : names) {
    if (unused_names.empty() || name.find(".overlay") == std::string::npos) continue;
    auto file =
        file_system.open_file(storage_.get_path(name), OpenMode::kReadOnly, PageCacheUse::kDirect);
    if (!file && file.error().code == ErrorCode::kNotFound) continue;
    for (const std::uint32_t journal_id : TRY(read_linked_journal_ids(*TRY(std::move(file))))) {
      unused_names.erase(get_journal_name(journal_id));
    }
  }
  if (unused_names.empty()) return {};
  // A removed overlay must not return after power loss without its journal.
  TRY(file_system.sync_directory(storage_.directory));
  for (const std::string& name : unused_names)
    TRY(file_system.remove_file(storage_.get_path(name)));
  return {};
}

}  // namespace bootcache
