#include "cluster/membership/lost_host_reports.h"

#include <algorithm>

#include "common/async/async.h"
#include "repository/catalog/lost_history.h"

namespace bootcache {
namespace {

constexpr const char* kReportMethod = "report_lost_host";
constexpr const char* kReadReportsMethod = "read_lost_host_reports";
constexpr Duration kReportInterval = 1s;
constexpr Duration kCallTimeout = 2s;
// Reports are kept only in memory, so a daemon does not list them for this long after its start.
constexpr Duration kCollectionDuration = 4s;
constexpr Duration kReadRetryInterval = 250ms;
constexpr std::size_t kRecipientCount = 4;
constexpr std::size_t kMaxLogCount = 64;

const CatalogLog* find_registering_log(const CatalogReader& catalog, const std::string& host_name) {
  const CatalogLog* newest_log = nullptr;
  for (const CatalogLog& log : catalog.get_superseded_logs()) {
    const auto hosts = list_lost_hosts(catalog.get_newest_log().get_catalog(), log.get_catalog());
    if (std::ranges::count(hosts, host_name, &Host::name) > 0) newest_log = &log;
  }
  return newest_log;
}

class ReportedLogs {
 public:
  ReportedLogs(EventLoop& loop, const CatalogReader& catalog) : loop_(loop), catalog_(catalog) {}

  void add_logs(ByteSpan bytes) {
    for (CatalogLog& log : split_logs(bytes)) {
      const std::uint64_t checksum = log.get_catalog().checksum;
      if (logs_.size() < kMaxLogCount) logs_.try_emplace(checksum, std::move(log));
    }
    remove_obsolete_logs();
  }

  Result<std::string> encode_logs() {
    if (loop_.get_time() < start_time_ + kCollectionDuration)
      return make_error(ErrorCode::kFailedPrecondition, "the daemon has just started");
    remove_obsolete_logs();
    std::string bytes;
    for (const auto& [checksum, log] : logs_) bytes += to_text(log.get_bytes());
    return bytes;
  }

 private:
  void remove_obsolete_logs() {
    const Catalog& catalog = catalog_.get_newest_log().get_catalog();
    std::erase_if(logs_, [&](const auto& entry) {
      const Catalog& lost = entry.second.get_catalog();
      return lost.cluster_id != catalog.cluster_id || list_lost_hosts(catalog, lost).empty();
    });
  }

  EventLoop& loop_;
  const CatalogReader& catalog_;
  TimePoint start_time_ = loop_.get_time();
  std::map<std::uint64_t, CatalogLog> logs_;  // By checksum.
};

}  // namespace

void add_lost_host_methods(MethodTable& methods, EventLoop& loop, const CatalogReader& catalog) {
  const auto logs = std::make_shared<ReportedLogs>(loop, catalog);
  methods[kReportMethod] = [logs](const std::string& argument) {
    logs->add_logs(to_bytes(argument));
    return std::string();
  };
  methods[kReadReportsMethod] = [logs](const std::string& /*argument*/) {
    return make_ready_task<Result<std::string>>(logs->encode_logs());
  };
}

Task<> send_lost_host_reports(Runtime runtime, Network& network, const CatalogReader& catalog,
                              std::string host_name) {
  while (true) {
    const CatalogLog* log = find_registering_log(catalog, host_name);
    if (log == nullptr) {
      co_await sleep_for(runtime.loop, kReportInterval);
      continue;
    }
    std::vector<DaemonAddress> recipients;
    std::ranges::sample(list_daemons(catalog.get_newest_log().get_catalog()),
                        std::back_inserter(recipients), kRecipientCount, runtime.random);
    const MethodCall call{.method = kReportMethod,
                          .argument = std::string(to_text(log->get_bytes())),
                          .timeout = kCallTimeout};
    co_await call_daemons(runtime.loop, network, std::move(recipients), call);
    co_await sleep_for(runtime.loop, kReportInterval);
  }
}

Task<Result<std::string>> fetch_reported_logs(EventLoop& loop, Network& network,
                                              NetworkAddress address) {
  const MethodCall call{.method = kReadReportsMethod, .timeout = kCallTimeout};
  const TimePoint deadline = loop.get_time() + kCollectionDuration;
  while (true) {
    const bool is_last_attempt = loop.get_time() >= deadline;
    Result<std::string> reply = co_await call_method(loop, network, address, call);
    if (reply || reply.error().code != ErrorCode::kFailedPrecondition || is_last_attempt)
      co_return reply;
    co_await sleep_for(loop, kReadRetryInterval);
  }
}

}  // namespace bootcache
