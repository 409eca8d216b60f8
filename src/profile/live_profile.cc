#include "profile/live_profile.h"

namespace bootcache {
namespace {

constexpr std::size_t kMaxSequenceCount = 16;

std::size_t get_length(const LiveProfile::Sequence& sequence) {
  return sequence.blocks->get_blocks().size();
}

}  // namespace

void LiveProfile::append_leader_block(SharedBlock block) {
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
  for (const SharedBlock block : reply->new_blocks) append_block(block);
  co_return reply->grants_leadership;
}

bool LiveProfile::append_block(SharedBlock block) {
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

}  // namespace bootcache
