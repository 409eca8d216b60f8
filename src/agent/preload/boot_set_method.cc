#include "agent/preload/boot_set_method.h"

#include "cluster/rpc/json_method.h"

namespace bootcache {

// An unknown name decodes as the first.
NLOHMANN_JSON_SERIALIZE_ENUM(BootSetState, {{BootSetState::kNotLoaded, "not-loaded"},
                                            {BootSetState::kNoProfile, "no-profile"},
                                            {BootSetState::kPending, "pending"},
                                            {BootSetState::kLoaded, "loaded"},
                                            {BootSetState::kNoSpace, "no-space"},
                                            {BootSetState::kFailed, "failed"}})
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(BootSetQuery, sequence_number, versions,
                                                starts_loading, checksum, job_id)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(BootSetStatus, state, block_count,
                                                cached_block_count, error, is_verifying, plan_basis)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(BootSetReport, boot_sets, free_bytes)

namespace {

constexpr const char* kBootSetMethod = "query_boot_sets";
constexpr Duration kBootSetMethodTimeout = 20s;

}  // namespace

void add_boot_set_method(MethodTable& methods, BootSetHandler handler) {
  methods[kBootSetMethod] = make_json_method<BootSetQuery>(std::move(handler));
}

Task<Result<BootSetReport>> query_boot_sets(EventLoop& loop, Network& network,
                                            NetworkAddress agent_address, BootSetQuery query) {
  BootSetReport report = CO_TRY(co_await call_json_method<BootSetReport>(
      loop, network, std::move(agent_address), kBootSetMethod, query, kBootSetMethodTimeout));
  if (report.boot_sets.size() == query.versions.size()) co_return report;
  co_return make_error(ErrorCode::kCorruption, "wrong number of boot sets: expected={} actual={}",
                       query.versions.size(), report.boot_sets.size());
}

}  // namespace bootcache
