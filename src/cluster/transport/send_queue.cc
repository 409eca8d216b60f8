#include "cluster/transport/send_queue.h"

#include <algorithm>

namespace bootcache {

void SendQueue::push_message(Message message) {
  std::list<Message>* group = &control_messages_;
  if (const auto* reply = std::get_if<BlockReply>(&message.body)) {
    group = reply->is_background ? &background_blocks_ : &demand_blocks_;
  }
  group->push_back(std::move(message));
}

std::optional<Message> SendQueue::pop_message() {
  for (std::list<Message>* group : {&control_messages_, &demand_blocks_, &background_blocks_}) {
    if (group->empty()) continue;
    Message message = std::move(group->front());
    group->pop_front();
    return message;
  }
  return std::nullopt;
}

void SendQueue::promote_reply(std::uint64_t request_id) {
  const auto reply = std::ranges::find(background_blocks_, request_id, &Message::request_id);
  if (reply == background_blocks_.end()) return;
  demand_blocks_.splice(demand_blocks_.end(), background_blocks_, reply);
}

}  // namespace bootcache
