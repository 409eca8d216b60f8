#include "frontend/nbd/connection_group.h"

#include <algorithm>

#include "frontend/nbd/messages.h"

namespace bootcache::nbd {
namespace {

bool ends_with_disconnect_request(ByteSpan input) {
  if (input.size() < sizeof(RequestHeader)) return false;
  RequestHeader request;
  std::ranges::copy(input.last(sizeof(request)), view_mutable_object_bytes(request).begin());
  return request.magic == kRequestMagic && request.type == kCommandDisconnect;
}

}  // namespace

ConnectionGroup::Member::Member(ConnectionGroup& group, const SocketStream& stream)
    : group_(group), stream_(stream) {
  group_.members_.push_back(this);
}

ConnectionGroup::Member::~Member() {
  finish_input();
  group_.members_.remove(this);
}

Task<bool> ConnectionGroup::Member::wait_for_draining_connections() {
  while (true) {
    // The event loop may report a hangup after another socket's later input.
    for (Member* member : group_.members_) member->detect_disconnection();
    if (state_ == State::kFinished) co_return false;
    if (group_.draining_members_.empty() || group_.draining_members_.front() == this)
      co_return true;
    co_await group_.finished_inputs_.wait_for_notification();
  }
}

void ConnectionGroup::Member::finish_input() {
  state_ = State::kFinished;
  if (group_.draining_members_.remove(this) > 0) group_.finished_inputs_.notify_all();
}

void ConnectionGroup::Member::detect_disconnection() {
  if (state_ != State::kOpen || !stream_.is_disconnected()) return;
  // An open can wait for other connections, so they must not wait for it.
  const bool has_disconnect_request =
      has_device_ && ends_with_disconnect_request(stream_.peek_input());
  state_ = has_disconnect_request ? State::kDraining : State::kFinished;
  if (has_disconnect_request) group_.draining_members_.push_back(this);
}

bool ConnectionGroup::has_closed_connection() const {
  return std::ranges::any_of(members_, [](const Member* member) {
    return member->has_device_ && member->stream_.is_disconnected();
  });
}

}  // namespace bootcache::nbd
