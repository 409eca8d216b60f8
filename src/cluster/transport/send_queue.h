#pragma once

#include <list>
#include <optional>

#include "cluster/transport/message.h"

namespace bootcache {

// A channel's unsent messages. Those without a block go first, then blocks that a desktop awaits,
// then background blocks. Each group is first in, first out.
class SendQueue {
 public:
  void push_message(Message message);
  std::optional<Message> pop_message();

  // Moves the background reply to `request_id`, if any, behind the blocks that desktops await.
  void promote_reply(std::uint64_t request_id);

  [[nodiscard]] std::size_t get_message_count() const {
    return control_messages_.size() + demand_blocks_.size() + background_blocks_.size();
  }

 private:
  // Unlike a deque, an empty list allocates nothing.
  std::list<Message> control_messages_;
  std::list<Message> demand_blocks_;
  std::list<Message> background_blocks_;
};

}  // namespace bootcache
