#include "cluster/catalog/catalog_peers.h"

#include <algorithm>
#include <list>

#include "cluster/catalog/agent_majority.h"
#include "cluster/catalog/catalog_announcement.h"
#include "common/async/async.h"
#include "common/log.h"
#include "repository/catalog/shared_read.h"

namespace bootcache {
namespace {

constexpr std::size_t kAskedHostCount = 8;
// Each daemon asks some of these hosts, which share their reads among all boots of the cluster.
// Fewer hosts are overloaded by a herd's calls, and more overload the array (journal/power-on.md).
constexpr std::size_t kServingHostCount = 16;
// Once this many hosts have succeeded, a read waits for the others for as long again, from
// kMinWaitAfterQuorum to kHedgeDelay. Stale mounts tend to answer first.
constexpr std::size_t kQuorumHostCount = 6;
constexpr Duration kMinWaitAfterQuorum = 5ms;
// The asked hosts and their replacements. It bounds the connections that the catalog needs.
constexpr std::size_t kMaxCandidateHostCount = 32;
// Without any result by then, the other candidates are asked too. While the array is slow, that
// would only add to its load, so the delay is kHedgeReadCount own reads, up to kMaxHedgeDelay.
constexpr Duration kHedgeDelay = 250ms;
constexpr Duration kMaxHedgeDelay = 1s;
constexpr int kHedgeReadCount = 4;
// A daemon that others poll reads its repository at least this often.
constexpr Duration kMaxPolledReadAge = 2s;
// A peer's read can follow one in progress.
constexpr Duration kPeerCallTimeout = 2 * kRepositoryTimeout + 1s;

// The start of the argument, which identifies the bytes of the catalog that the caller has.
struct CatalogPrefix {
  std::uint64_t length = 0;
  std::uint64_t checksum = 0;
};

Task<Result<std::string>> serve_catalog(CatalogReader& catalog, std::string argument) {
  ByteReader reader(to_bytes(argument));
  const auto prefix = reader.read_value<CatalogPrefix>();
  const bool skips_read = reader.read_value<std::uint8_t>() != 0;
  const auto restore_time = reader.read_value<std::int64_t>();
  if (reader.is_truncated())
    co_return make_error(ErrorCode::kInvalidArgument, "truncated {} message", kReadCatalogMethod);
  // Release 0.4.0 omits it. An earlier read is useless if the caller has a later record.
  const std::chrono::milliseconds max_age(reader.read_value<std::uint32_t>());
  const bool is_behind = catalog.get_log().get_bytes().size() < prefix.length;
  const Future<Status> read = catalog.request_recent_read(
      skips_read ? kMaxPolledReadAge : Duration(is_behind ? 0ms : max_age));
  if (!skips_read) CO_TRY(co_await wait_for_own_read(catalog, read));
  const CatalogLog& log = catalog.get_newest_log();
  const ByteSpan bytes = log.get_bytes();
  if (bytes.size() < prefix.length ||
      compute_checksum(bytes.first(prefix.length)) != prefix.checksum) {
    if (log.get_catalog().restore_time > restore_time) co_return std::string(to_text(bytes));
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "the catalog of length={} does not extend the caller's of length={}",
                         bytes.size(), prefix.length);
  }
  co_return std::string(to_text(bytes.subspan(prefix.length)));
}

class QuorumCatalogPeers final : public CatalogPeers {
 public:
  QuorumCatalogPeers(Runtime runtime, Network& network, CatalogReader& catalog,
                     std::string host_name, PeerClient& nodes)
      : runtime_(runtime),
        network_(network),
        catalog_(catalog),
        host_name_(std::move(host_name)),
        nodes_(nodes),
        agents_(make_peer_client({runtime.loop, runtime.random, agent_metrics_}, network)) {
    catalog_.set_peers(this);
  }

  ~QuorumCatalogPeers() override { catalog_.set_peers(nullptr); }

  Future<Status> request_read() override {
    for (SharedRead& read : reads_) {
      if (read.get_pending_duration() < kMaxSharedReadAge) return read.request_read();
    }
    return reads_.emplace_back(runtime_.loop, [this] { return read_through_hosts(); })
        .request_read();
  }

  Future<Status> request_votes() override { return votes_.request_read(); }

  [[nodiscard]] bool has_quorum() const override { return has_quorum_; }

  void poll_peer(bool is_random) override {
    update_candidates();
    if (candidates_.empty() || !poll_scope_.is_empty()) return;
    const std::size_t index = is_random ? runtime_.random() % candidates_.size() : 0;
    poll_scope_.spawn_task(poll_host(candidates_[index]));
  }

  void poll_all_peers() override {
    update_candidates();
    const Future<> completion(runtime_.loop);
    full_poll_ = completion;
    poll_scope_.spawn_task(run_concurrently(runtime_.loop, candidates_.size(), SIZE_MAX,
                                            [this, hosts = candidates_](std::size_t index) {
                                              return poll_host_once(hosts[index]);
                                            }),
                           [completion] { completion.set_value(); });
  }

  Task<Status> fetch_known_records(NetworkAddress address) override {
    co_return co_await merge_reply(
        call_method(runtime_.loop, network_, address,
                    make_catalog_call(catalog_.get_log(), /*is_fresh=*/false)),
        /*is_fresh=*/false);
  }

 private:
  enum class HostResult { kRead, kReadFailed, kUnreachable };

  Task<Status> read_through_hosts() {
    if (full_poll_) co_await *full_poll_;
    update_candidates();
    const std::vector<Host> hosts = candidates_;
    const TimePoint start_time = runtime_.loop.get_time();
    const Duration saved_time = estimate_saved_read_time();
    std::size_t success_count = 0;
    std::size_t result_count = 0;
    std::size_t call_count = 0;
    bool has_unreachable_host = false;
    WaitQueue results(runtime_.loop);
    const Future<> first_result(runtime_.loop);
    TaskScope calls;
    // All replacements start together, so a host that is cut off waits for one timeout.
    for (const std::size_t max_call_count : {kAskedHostCount, kMaxCandidateHostCount}) {
      while (call_count < std::min(hosts.size(), max_call_count)) {
        const Host* host = &hosts[call_count++];
        calls.spawn_task(read_through_host(*host), [&, host](HostResult result) {
          if (++result_count == 1) first_result.set_value();
          has_unreachable_host |= result == HostResult::kUnreachable;
          if (result == HostResult::kRead) {
            ++success_count;
          } else if (std::erase(candidates_, *host) > 0) {
            candidates_.push_back(*host);
          }
          results.notify_all();
        });
      }
      if (max_call_count < hosts.size() && co_await should_hedge(first_result)) continue;
      while (success_count < kQuorumHostCount && result_count < call_count)
        co_await results.wait_for_notification();
      if (success_count >= kQuorumHostCount || !has_unreachable_host) break;
    }
    const TimePoint now = runtime_.loop.get_time();
    const TimePoint deadline =
        now + std::clamp(now - start_time + saved_time, kMinWaitAfterQuorum, kHedgeDelay);
    while (result_count < call_count && runtime_.loop.get_time() < deadline)
      co_await results.wait_for_notification(deadline - runtime_.loop.get_time());
    record_read(start_time, success_count);
    if (success_count > 0) co_return {};
    co_return make_error(ErrorCode::kUnavailable, "no other host has read the catalog");
  }

  // A quorum may answer from earlier reads, while another host needs a new one.
  [[nodiscard]] Duration estimate_saved_read_time() const {
    return catalog_.get_max_peer_read_age() > 0s ? 2 * catalog_.get_read_duration() : 0s;
  }

  Task<bool> should_hedge(Future<> first_result) {
    if (co_await first_result.wait_until_ready(kHedgeDelay)) co_return false;
    const Duration delay = std::min(kHedgeReadCount * catalog_.get_read_duration(), kMaxHedgeDelay);
    if (delay <= kHedgeDelay || catalog_.is_repository_hung()) co_return true;
    co_return !co_await first_result.wait_until_ready(delay - kHedgeDelay);
  }

  // Reads overlap, and the quorum of one must not be attributed to another.
  void record_read(TimePoint start_time, std::size_t success_count) {
    if (success_count < kQuorumHostCount) quorum_loss_time_ = runtime_.loop.get_time();
    has_quorum_ = success_count >= kQuorumHostCount && start_time >= quorum_loss_time_;
    has_read_failed_ = success_count == 0;
  }

  // Asks the agent only if the node does not answer, because both have the same mount.
  Task<HostResult> read_through_host(Host host) {
    for (const bool is_node : {true, false}) {
      if (!(is_node ? host.node_address : host.agent_address)) continue;
      const Status status = co_await fetch_frames(host, is_node, /*is_fresh=*/true);
      if (status) co_return HostResult::kRead;
      log_debug("catalog_peer_read_failed", "host={} reason=\"{}\"", host.name,
                status.error().message);
      // A daemon whose mount has failed may still know a later record.
      if (co_await fetch_frames(host, is_node, /*is_fresh=*/false))
        co_return HostResult::kReadFailed;
    }
    co_return HostResult::kUnreachable;
  }

  Task<> poll_host(Host host) {
    Status status = co_await fetch_frames(host, host.node_address.has_value(), /*is_fresh=*/false);
    if (!status && is_outage(status.error()) && host.node_address && host.agent_address)
      status = co_await fetch_frames(host, /*is_node=*/false, /*is_fresh=*/false);
    if (status && has_read_failed_ && std::erase(candidates_, host) > 0)
      candidates_.insert(candidates_.begin(), host);
    if (!status && is_outage(status.error()) && !candidates_.empty() && candidates_[0] == host)
      std::ranges::rotate(candidates_, candidates_.begin() + 1);
  }

  Task<Status> fetch_frames(const Host& host, bool is_node, bool is_fresh) {
    PeerClient& client = is_node ? nodes_ : *agents_;
    const NetworkAddress address = is_node ? *host.node_address : *host.agent_address;
    MethodCall call =
        make_catalog_call(catalog_.get_log(), is_fresh, catalog_.get_max_peer_read_age());
    co_return co_await merge_reply(client.call_method(address, std::move(call)), is_fresh);
  }

  // `call` has not started, and has the current log as its prefix.
  Task<Status> merge_reply(Task<Result<std::string>> call, bool is_fresh) {
    const std::size_t offset = catalog_.get_log().get_bytes().size();
    const std::string frames = CO_TRY(co_await call);
    co_return catalog_.merge_peer_frames(offset, to_bytes(frames), is_fresh);
  }

  // It avoids `nodes_`, which would stop using a node that merely starts later than this daemon.
  Task<> poll_host_once(Host host) {
    for (const auto& address : {host.node_address, host.agent_address}) {
      if (address && co_await fetch_known_records(*address)) break;
    }
  }

  // The hash spreads the candidates over racks. Hosts with a node come first, because agents have
  // connections to them. The main site never waits for a remote host.
  void update_candidates() {
    const Catalog& catalog = catalog_.get_catalog();
    if (std::exchange(sequence_number_, catalog.sequence_number) == catalog.sequence_number) return;
    const bool is_remote = catalog.is_remote_host(host_name_);
    std::vector<Host> hosts;
    for (const auto& [name, host] : catalog.hosts) {
      if (name != host_name_ && (is_remote || !catalog.is_remote_host(name))) hosts.push_back(host);
    }
    const auto sort_hosts = [&](std::span<Host> range, std::uint64_t seed) {
      std::ranges::sort(range, {}, [&](const Host& host) {
        return std::tuple(catalog.is_remote_host(host.name), host.is_drained, !host.node_address,
                          compute_checksum(to_bytes(host.name), seed));
      });
    };
    sort_hosts(hosts, /*seed=*/0);
    hosts.resize(std::min(hosts.size(), kMaxCandidateHostCount));
    sort_hosts(std::span(hosts).first(std::min(hosts.size(), kServingHostCount)),
               compute_checksum(to_bytes(host_name_)));
    if (!std::ranges::is_permutation(hosts, candidates_)) candidates_ = std::move(hosts);
  }

  Runtime runtime_;
  Network& network_;
  CatalogReader& catalog_;
  std::string host_name_;
  PeerClient& nodes_;
  Metrics agent_metrics_;  // Not exported, because the daemon's peer metrics count nodes.
  std::unique_ptr<PeerClient> agents_;
  std::uint64_t sequence_number_ = 0;
  std::vector<Host> candidates_;  // Those that have failed are last.
  bool has_quorum_ = false;
  bool has_read_failed_ = false;
  TimePoint quorum_loss_time_;  // The end of the last read without a quorum.
  std::optional<Future<>> full_poll_;
  std::list<SharedRead> reads_;
  SharedRead votes_{runtime_.loop,
                    [this] { return collect_votes(runtime_.loop, *agents_, catalog_); }};
  TaskScope poll_scope_;
};

}  // namespace

Task<Status> wait_for_own_read(const CatalogReader& catalog, Future<Status> read) {
  constexpr Duration kHangCheckInterval = 100ms;
  while (!read.is_ready()) {
    if (catalog.is_repository_hung()) co_return catalog.get_repository_status();
    co_await read.wait_until_ready(kHangCheckInterval);
  }
  co_return read.get_value();
}

MethodCall make_catalog_call(const CatalogLog& known_log, bool is_fresh, Duration max_age) {
  const Bytes& known_bytes = known_log.get_bytes();
  const CatalogPrefix prefix{known_bytes.size(), compute_checksum(known_bytes)};
  MethodCall call{.method = kReadCatalogMethod,
                  .argument = std::string(to_text(view_object_bytes(prefix))),
                  .timeout = is_fresh ? kPeerCallTimeout : 1s};
  call.argument.push_back(is_fresh ? 0 : 1);
  call.argument += to_text(view_object_bytes(known_log.get_catalog().restore_time));
  call.argument += to_text(view_object_bytes(static_cast<std::uint32_t>(max_age / 1ms)));
  return call;
}

void add_catalog_method(MethodTable& methods, EventLoop& loop, CatalogReader& catalog) {
  add_announcement_methods(methods, loop, catalog);
  methods[kReadCatalogMethod] = std::bind_front(serve_catalog, std::ref(catalog));
}

std::unique_ptr<CatalogPeers> attach_catalog_peers(Runtime runtime, Network& network,
                                                   CatalogReader& catalog, std::string host_name,
                                                   PeerClient& nodes) {
  return std::make_unique<QuorumCatalogPeers>(runtime, network, catalog, std::move(host_name),
                                              nodes);
}

}  // namespace bootcache
