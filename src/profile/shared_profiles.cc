#include "profile/shared_profiles.h"

namespace bootcache {
namespace {

Task<Result<std::string>> serve_exchange(SharedProfiles& profiles, std::string argument) {
  const ProfileRequest request = CO_TRY(decode_profile_request(argument));
  co_return encode_profile_reply(profiles.exchange_profile(request));
}

}  // namespace

ProfileReply SharedProfiles::exchange_profile(const ProfileRequest& request) {
  const TimePoint now = runtime_.loop.get_time();
  Log& log = find_or_create_log(request.digest);
  log.last_request_time = now;
  for (const SharedBlock& block : request.new_blocks) {
    if (log.distinct_blocks.append_block(block.block_index)) log.blocks.push_back(block);
  }

  const bool knows_log = request.cursor.log_id == log.id;
  // Every host takes its boot for the first one until it has seen the log.
  const bool grants_leadership = request.requests_leadership && (knows_log || log.blocks.empty()) &&
                                 now >= log.next_leadership_time;
  if (grants_leadership) log.next_leadership_time = now + kLeadershipInterval;

  const SharedBlocks& blocks = log.blocks;
  const std::size_t known_count =
      knows_log ? std::min(request.cursor.block_count, blocks.size()) : 0;
  return {.cursor = {log.id, blocks.size()},
          .grants_leadership = grants_leadership,
          .new_blocks = {blocks.begin() + known_count, blocks.end()}};
}

SharedProfiles::Log& SharedProfiles::find_or_create_log(const VersionDigest& digest) {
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

void add_profile_method(MethodTable& methods, Runtime runtime) {
  methods[kExchangeProfileMethod] =
      [profiles = std::make_unique<SharedProfiles>(runtime)](std::string argument) {
        return serve_exchange(*profiles, std::move(argument));
      };
}

}  // namespace bootcache
