#include "frontend/vhost_user/server.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>
#include <filesystem>
#include <map>

#include "common/async/async.h"
#include "common/log.h"
#include "common/os/descriptor_passing.h"
#include "frontend/client_identity.h"
#include "frontend/vhost_user/inflight_file.h"
#include "frontend/vhost_user/message.h"
#include "frontend/vhost_user/queue_server.h"

namespace bootcache::vhost_user {
namespace {

constexpr std::uint64_t kFeatures = kBlockFeatures | kFeatureProtocolFeatures | kFeatureVersion1 |
                                    kFeatureIndirectDescriptors | kFeatureEventIndex;
constexpr std::uint64_t kProtocolFeatures = kProtocolFeatureMultiQueue | kProtocolFeatureReplyAck |
                                            kProtocolFeatureConfig | kProtocolFeatureInflight;
constexpr std::uint64_t kMaxQueueCount = kQueueIndexMask + 1;
constexpr std::size_t kConfigSpaceBytes = 256;
constexpr Duration kOpenRetryInterval = 500ms;

// Returns the message's eventfd, if it has one. A write to another kind of file could block.
Result<FileDescriptor> take_event_descriptor(Message& message) {
  if (message.descriptors.empty()) return FileDescriptor();
  FileDescriptor& event = message.descriptors.front();
  std::error_code error;
  if (std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", event.get()), error) !=
      "anon_inode:[eventfd]") {
    return message.reject_message("descriptor is not an eventfd");
  }
  ::fcntl(event.get(), F_SETFL, O_NONBLOCK);
  return std::move(event);
}

// The control plane of one connection. A message that changes something that a running queue uses
// first drains that queue, so a request never sees its memory or rings change.
//
// QEMU 7.2 never repeats a negotiation that was interrupted after a reconnection. So the device
// opens in the background, and only GET_CONFIG, which QEMU sends when it starts, waits for it.
class Backend {
 public:
  Backend(SocketStream& stream, std::string_view export_name, bool& is_transferable)
      : stream_(stream),
        export_name_(export_name),
        is_transferable_(is_transferable),
        first_open_status_(stream.get_loop()),
        pending_requests_{.completions = WaitQueue(stream.get_loop())} {}

  Task<Status> serve_client(Message first_message, DeviceProvider& provider) {
    TaskScope scope;
    scope.spawn_task(stream_.wait_until_abandoned(), [this] { cancel_reads(); });
    const Future<Status> open_status =
        start_task(stream_.get_loop(), scope, open_with_retries(provider));
    const Status status = co_await serve_messages(std::move(first_message));
    is_closing_ = true;
    is_transferable_ = false;
    co_await stop_queues();
    CO_TRY(co_await open_status);
    co_return status;
  }

 private:
  Task<Status> open_with_retries(DeviceProvider& provider) {
    while (true) {
      const Status status = co_await open_device(provider);
      if (!first_open_status_.is_ready()) first_open_status_.set_value(status);
      if (status) co_return {};
      if (status.error().code == ErrorCode::kFailedPrecondition) {
        stream_.abort_connection();  // The desktop is not this client's.
        co_return status;
      }
      co_await sleep_for(stream_.get_loop(), kOpenRetryInterval);
      if (is_closing_) co_return status;
    }
  }

  Task<Status> open_device(DeviceProvider& provider) {
    const ClientIdentity client = CO_TRY(get_client_identity(stream_.get_socket()));
    auto device = CO_TRY(co_await provider.open_device(client));
    device_ = std::move(device);
    block_.emplace(VirtioBlock::Dependencies{.loop = stream_.get_loop(),
                                             .device = *device_,
                                             .budget = stream_.get_budget(),
                                             .memory = memory_,
                                             .serial_number = export_name_});
    start_ready_queues();
    co_return {};
  }

  void start_ready_queues() {
    if (!block_ || is_closing_) return;
    block_->set_features(features_);
    for (auto& [index, queue] : queues_) start_queue_if_ready(index, queue);
  }

  void cancel_reads() {
    is_closing_ = true;
    for (auto& [index, queue] : queues_) {
      if (queue.server) queue.server->cancel_reads();
    }
  }

  Task<Status> serve_messages(std::optional<Message> message) {
    while (message) {
      is_transferable_ = false;
      is_acknowledgement_due_ = (message->header.flags & kFlagNeedReply) != 0;
      CO_TRY(co_await handle_message(*message));
      if (is_acknowledgement_due_) CO_TRY(send_integer(*message, 0));
      start_ready_queues();
      update_started_state(message->header.type);
      is_transferable_ = !is_started_;
      std::optional<Message> next_message = CO_TRY(co_await receive_message(stream_));
      message = std::move(next_message);
    }
    co_return {};
  }

  // A start begins with SET_FEATURES, and a stop ends with the last queue's GET_VRING_BASE.
  void update_started_state(MessageType type) {
    if (type == MessageType::kSetFeatures) is_started_ = true;
    if (type != MessageType::kGetVringBase) return;
    is_started_ = std::ranges::any_of(
        queues_, [](const auto& entry) { return static_cast<bool>(entry.second.events.kick); });
  }

  Task<> stop_queues() {
    for (auto& [index, queue] : queues_) co_await stop_queue(queue);
  }

  struct Queue {
    VirtqueueOptions options;
    std::uint16_t available_index = 0;
    bool is_enabled = false;
    QueueEvents events;
    std::optional<QueueServer> server;
  };

  Task<Status> handle_message(Message& message) {
    switch (message.header.type) {
      case MessageType::kSetOwner:
      case MessageType::kResetOwner:
      case MessageType::kSetProtocolFeatures:
        co_return {};
      case MessageType::kGetFeatures:
        co_return send_integer(message, kFeatures);
      case MessageType::kGetProtocolFeatures:
        co_return send_integer(message, kProtocolFeatures);
      case MessageType::kGetQueueCount:
        co_return send_integer(message, kMaxQueueCount);
      case MessageType::kGetConfig:
        if (!block_) CO_TRY(co_await first_open_status_);
        co_return send_config(message);
      case MessageType::kSetConfig:
        // Every field is read-only. A guest can cause this message, so it must not disconnect.
        co_return is_acknowledgement_due_ ? send_integer(message, 1) : Status();
      case MessageType::kGetInflightFd:
        co_return send_new_inflight_file(message);
      case MessageType::kSetFeatures:
        co_await stop_queues();
        co_return set_features(message);
      case MessageType::kSetMemoryTable:
        co_await stop_queues();
        co_return set_memory_table(message);
      case MessageType::kSetInflightFd:
        co_await stop_queues();
        co_return set_inflight_file(message);
      case MessageType::kSetVringKick:
      case MessageType::kSetVringCall:
      case MessageType::kSetVringError:
        co_return co_await set_queue_event(message);
      case MessageType::kSetVringSize:
      case MessageType::kSetVringAddress:
      case MessageType::kSetVringBase:
      case MessageType::kSetVringEnable:
      case MessageType::kGetVringBase:
        co_return co_await configure_queue(message);
    }
    co_return message.reject_message("unsupported type");
  }

  Status set_features(const Message& message) {
    features_ = TRY(message.decode_payload<std::uint64_t>());
    return {};
  }

  Status set_memory_table(const Message& message) {
    ByteReader reader(message.payload);
    const std::size_t region_count = reader.read_value<MemoryTableHeader>().region_count;
    if (region_count != message.descriptors.size() || region_count > kMaxPassedDescriptorCount) {
      return message.reject_message("expected at most 8 regions with one descriptor each");
    }
    memory_ = {};
    // A truncated payload gives an empty region, which is refused.
    for (const FileDescriptor& file : message.descriptors)
      TRY(memory_.add_region(reader.read_value<MemoryRegion>(), file));
    return {};
  }

  Status send_config(Message& message) {
    const auto request = TRY(message.decode_payload<ConfigHeader>());
    if (!ByteRange{request.offset, request.size}.is_within(kConfigSpaceBytes)) {
      return send_reply(message, {});  // An empty payload reports an error.
    }
    Bytes config_space;
    const virtio_blk_config config = block_->get_config(kMaxQueueCount);
    ByteWriter(config_space).write_bytes(std::as_bytes(std::span(&config, 1)));
    config_space.resize(kConfigSpaceBytes);
    message.payload.resize(sizeof(request));
    ByteWriter(message.payload)
        .write_bytes(ByteSpan(config_space).subspan(request.offset, request.size));
    return send_reply(message, message.payload);
  }

  Status send_new_inflight_file(const Message& message) {
    auto description = TRY(message.decode_payload<InflightDescription>());
    if (description.queue_count > kMaxQueueCount || description.queue_size > kMaxQueueSize) {
      return message.reject_message("queue count or size exceeds its limit");
    }
    description.size = InflightFile::get_file_size(description);
    description.file_offset = 0;
    const FileDescriptor file(::memfd_create("bootcache-inflight", MFD_CLOEXEC));
    if (!file || ::ftruncate(file.get(), description.size) != 0) {
      return make_errno_error("cannot create an inflight region: size={}", description.size);
    }
    return send_reply(message, view_object_bytes(description), file.get());
  }

  Status set_inflight_file(const Message& message) {
    const auto description = TRY(message.decode_payload<InflightDescription>());
    if (message.descriptors.size() != 1) return message.reject_message("expected one descriptor");
    inflight_file_ = TRY(InflightFile::map_file(message.descriptors.front(), description));
    return {};
  }

  Task<Status> set_queue_event(Message& message) {
    const auto payload = CO_TRY(message.decode_payload<std::uint64_t>());
    FileDescriptor event = CO_TRY(take_event_descriptor(message));
    Queue& queue = queues_[payload & kQueueIndexMask];
    if (message.header.type == MessageType::kSetVringError) {
      queue.events.error = std::move(event);
      co_return {};
    }
    const bool is_kick = message.header.type == MessageType::kSetVringKick;
    if (is_kick && !event)
      co_return message.reject_message("polling without a kick is unsupported");
    co_await stop_queue(queue);
    (is_kick ? queue.events.kick : queue.events.call) = std::move(event);
    co_return {};
  }

  Task<Status> configure_queue(const Message& message) {
    // vhost_vring_addr also starts with the queue index.
    auto state = CO_TRY(message.decode_payload<vhost_vring_state>());
    if (state.index >= kMaxQueueCount) co_return message.reject_message("queue index exceeds 255");
    Queue& queue = queues_[state.index];
    co_await stop_queue(queue);
    if (message.header.type == MessageType::kSetVringSize) {
      queue.options.size = state.num;
    } else if (message.header.type == MessageType::kSetVringAddress) {
      const auto addresses = CO_TRY(message.decode_payload<vhost_vring_addr>());
      queue.options.addresses = addresses;
    } else if (message.header.type == MessageType::kSetVringBase) {
      queue.available_index = state.num;
    } else if (message.header.type == MessageType::kSetVringEnable) {
      queue.is_enabled = state.num != 0;
    } else {
      queue.events.kick.reset();
      state.num = queue.available_index;
      co_return send_reply(message, view_object_bytes(state));
    }
    co_return {};
  }

  void start_queue_if_ready(std::size_t index, Queue& queue) {
    const bool is_enabled = queue.is_enabled || (features_ & kFeatureProtocolFeatures) == 0;
    if (queue.server || !queue.events.kick || !is_enabled) return;
    queue.options.has_event_index = (features_ & kFeatureEventIndex) != 0;
    if (inflight_file_) {
      queue.options.inflight_region = inflight_file_->get_region(index, queue.options.size);
    }
    Result<Virtqueue> virtqueue = Virtqueue::open_queue(memory_, queue.options);
    if (!virtqueue) {
      // The guest chose these values. After a disconnection, QEMU would only send them again.
      log_warning("virtqueue_stopped", "desktop={} error=\"{}\"", export_name_,
                  virtqueue.error().message);
      return;
    }
    queue.server.emplace(QueueServer::Dependencies{.loop = stream_.get_loop(),
                                                   .block = *block_,
                                                   .memory = memory_,
                                                   .events = queue.events,
                                                   .pending_requests = pending_requests_,
                                                   .follower = stream_.get_follower(),
                                                   .export_name = export_name_},
                         virtqueue.take_value());
  }

  static Task<> stop_queue(Queue& queue) {
    if (!queue.server) co_return;
    co_await queue.server->drain_requests();
    queue.available_index = queue.server->get_available_index();
    queue.server.reset();
  }

  Status send_integer(const Message& request, std::uint64_t value) {
    return send_reply(request, view_object_bytes(value));
  }

  Status send_reply(const Message& request, ByteSpan payload, int descriptor = -1) {
    is_acknowledgement_due_ = false;
    return send_message(stream_, {.type = request.header.type, .flags = kVersion | kFlagReply},
                        payload, descriptor);
  }

  SocketStream& stream_;
  std::string_view export_name_;
  bool& is_transferable_;
  bool is_acknowledgement_due_ = false;
  bool is_started_ = false;
  bool is_closing_ = false;
  std::uint64_t features_ = 0;
  GuestMemory memory_;
  std::optional<InflightFile> inflight_file_;
  Future<Status> first_open_status_;
  std::unique_ptr<BlockDevice> device_;
  std::optional<VirtioBlock> block_;
  PendingRequests pending_requests_;
  std::map<std::size_t, Queue> queues_;
};

}  // namespace

Task<Status> serve_connection(SocketStream& stream, Message first_message,
                              std::string_view export_name, DeviceProvider& provider,
                              bool& is_transferable) {
  Backend backend(stream, export_name, is_transferable);
  co_return co_await backend.serve_client(std::move(first_message), provider);
}

}  // namespace bootcache::vhost_user
