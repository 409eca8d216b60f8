#include "cluster/catalog/agent_majority.h"

#include <algorithm>
#include <set>

#include "cluster/catalog/catalog_announcement.h"
#include "cluster/rpc/json_method.h"
#include "common/async/async.h"

namespace bootcache {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CatalogPosition, sequence_number, checksum)

namespace {

constexpr const char* kVoteMethod = "vote_on_catalog";
// A herd's first votes need new connections, and each retry calls every agent again. Heartbeats
// detect a silent agent sooner (journal/power-on.md).
constexpr Duration kVoteTimeout = 5s;

// An agent that `host add --replace` has moved can still run at its former address.
using AddressSet = std::set<NetworkAddress>;
using VoterList = std::vector<DaemonAddress>;

std::size_t count_members(const VoterList& voters, const AddressSet& addresses) {
  return std::ranges::count_if(
      voters, [&](const DaemonAddress& voter) { return addresses.contains(voter.address); });
}

Task<Status> request_vote(PeerClient& agents, CatalogReader& catalog, NetworkAddress address) {
  MethodCall call{.method = kVoteMethod, .timeout = kVoteTimeout};
  const auto position = CO_TRY(
      decode_json_reply<CatalogPosition>(co_await agents.call_method(address, std::move(call))));
  if (!catalog.get_log().contains_position(position))
    CO_TRY(co_await catalog.get_peers()->fetch_known_records(address));
  co_return catalog.get_log().check_position(position);
}

// Returns the lists, other than the current one, from which an outdated agent could still get a
// majority.
std::vector<VoterList> list_former_voters(const CatalogLog& log) {
  const Catalog& catalog = log.get_catalog();
  if (!catalog.has_had_outage_boots) return {};
  std::vector<VoterList> lists;
  CatalogLog prefix;
  for (std::uint64_t number = 1; number <= catalog.sequence_number; ++number) {
    prefix.append_frames(log.get_frame(number));
    if (number < catalog.oldest_voting_sequence_number) continue;
    VoterList voters = list_voters(prefix.get_catalog());
    if (lists.empty() || !std::ranges::equal(voters, lists.back(), {}, &DaemonAddress::address,
                                             &DaemonAddress::address))
      lists.push_back(std::move(voters));
  }
  if (!lists.empty()) lists.pop_back();
  return lists;
}

// Half of a former list is sufficient, because the others are then no majority.
Status check_majorities(const VoterList& voters, const std::vector<VoterList>& former_lists,
                        const AddressSet& informed) {
  if (const std::size_t count = count_members(voters, informed);
      !voters.empty() && 2 * count <= voters.size()) {
    return make_error(
        ErrorCode::kUnavailable,
        "only {} of {} agents have confirmed the catalog, and --outage-boots needs {}; start "
        "more agents",
        count, voters.size(), voters.size() / 2 + 1);
  }
  for (const VoterList& former : former_lists) {
    const std::size_t count = count_members(former, informed);
    if (2 * count >= former.size()) continue;
    const DaemonAddress& missing = *std::ranges::find_if(
        former, [&](const DaemonAddress& voter) { return !informed.contains(voter.address); });
    return make_error(
        ErrorCode::kUnavailable,
        "only {} of the {} agents of an earlier host list have confirmed the catalog, and "
        "--outage-boots needs half; start the agent of {} at {} or, if every removed or "
        "moved agent has stopped, run 'bootcache cluster init --confirm-agents-stopped'",
        count, former.size(), missing.name, missing.address.to_string());
  }
  return {};
}

// A lease needs a second host's answer. Until the first order or second version, an earlier catalog
// gives a boot the same version or none. A boot that gets none discards its lease.
bool can_lease_be_outdated(const Catalog& catalog) {
  const auto has_second_version = [](const auto& entry) {
    return entry.second.last_published_version > 1;
  };
  return catalog.has_leases() && catalog.added_host_count > 1 &&
         (catalog.order_serial != 0 || std::ranges::any_of(catalog.images, has_second_version));
}

}  // namespace

std::vector<DaemonAddress> list_voters(const Catalog& catalog) {
  if (!catalog.has_outage_boots) return {};
  VoterList voters = list_daemons(catalog, DaemonRole::kAgent);
  std::erase_if(voters,
                [&](const DaemonAddress& agent) { return catalog.is_remote_host(agent.name); });
  return voters;
}

void add_vote_method(MethodTable& methods, CatalogReader& catalog) {
  methods[kVoteMethod] = [&catalog](const std::string& /*argument*/) -> Result<std::string> {
    if (!catalog.can_vote()) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "the agent has not read the current repository since its start");
    }
    return encode_json(catalog.get_catalog().get_position());
  };
}

Task<Status> collect_votes(EventLoop& loop, PeerClient& agents, CatalogReader& catalog) {
  VoterList voters = list_voters(catalog.get_catalog());
  std::uint64_t sequence_number = catalog.get_catalog().sequence_number;
  AddressSet voted;
  std::size_t pending_count = voters.size();
  WaitQueue results(loop);
  TaskScope calls;
  for (const DaemonAddress& voter : voters) {
    calls.spawn_task(request_vote(agents, catalog, voter.address),
                     [&, address = voter.address](const Status& status) {
                       if (status) voted.insert(address);
                       --pending_count;
                       results.notify_all();
                     });
  }
  while (true) {
    // A vote can bring records that change the list.
    const Catalog& newest = catalog.get_catalog();
    if (std::exchange(sequence_number, newest.sequence_number) != newest.sequence_number)
      voters = list_voters(newest);
    if (2 * voted.size() > voters.size() && 2 * count_members(voters, voted) > voters.size())
      co_return {};
    if (pending_count == 0) break;
    co_await results.wait_for_notification();
  }
  co_return make_error(ErrorCode::kUnavailable, "only {} of {} agents have voted",
                       count_members(voters, voted), voters.size());
}

Task<ChangeReport> announce_change(Runtime runtime, Result<Network*> network,
                                   RepositoryWriter& writer, FormerVoters former_voters) {
  const CatalogLog log = writer.get_log();
  const std::vector<VoterList> former_lists = list_former_voters(log);
  std::vector<DaemonAddress> daemons = list_daemons(log.get_catalog());
  const std::size_t registered_count = daemons.size();
  AddressSet addresses;
  for (const DaemonAddress& daemon : daemons) addresses.insert(daemon.address);
  for (const VoterList& former : former_lists) {
    std::ranges::copy_if(former, std::back_inserter(daemons), [&](const DaemonAddress& voter) {
      return addresses.insert(voter.address).second;
    });
  }
  std::vector<Status> results;
  if (network) results = co_await announce_catalog(runtime, **network, daemons, log);

  ChangeReport report;
  AddressSet informed;
  for (std::size_t index = 0; index < daemons.size(); ++index) {
    const Status result = network ? results[index] : Failure(network.error());
    const bool is_registered = index < registered_count;
    const bool has_left = !is_registered || log.get_catalog().is_remote_host(daemons[index].name);
    // An agent that has stopped reads the array before it votes again.
    if (result || (has_left && former_voters == FormerVoters::kHaveStopped))
      informed.insert(daemons[index].address);
    if (!is_registered) continue;
    if (!result) report.uninformed_daemons.push_back({daemons[index], result.error()});
    if (result && daemons[index].role == DaemonRole::kAgent)
      report.informed_agents.push_back(daemons[index]);
  }
  // No confirmation excludes a lease, because its holder may no longer have a registered address.
  if (can_lease_be_outdated(log.get_catalog())) co_await sleep_for(runtime.loop, kLeaseExpiryDelay);
  report.majority_status = check_majorities(list_voters(log.get_catalog()), former_lists, informed);
  if (!former_lists.empty() && check_majorities({}, former_lists, informed)) {
    // After a failure, the next command asks the same agents again.
    std::ignore = writer.update_catalog([&](const Catalog& catalog) -> CatalogUpdate {
      return SetOutageBootsRecord{catalog.has_outage_boots, log.get_catalog().sequence_number};
    });
  }
  co_return report;
}

}  // namespace bootcache
