#include "frontend/readiness_watcher.h"

#include <sys/socket.h>

#include <array>
#include <boost/asio/detail/reactor.hpp>
#include <boost/asio/io_context.hpp>

#include "common/log.h"

namespace bootcache {

namespace asio = boost::asio;

// The descriptor's entry in Asio's reactor, with operations that queue themselves again.
class ReadinessWatcher::Registration {
 public:
  explicit Registration(ReadinessWatcher& watcher)
      : watcher_(watcher), reactor_(asio::use_service<Reactor>(watcher.loop_.get_io_context())) {
    reactor_.init_task();
    if (const int error_number = reactor_.register_descriptor(watcher_.descriptor_, state_)) {
      log_error("epoll_registration_failed", "errno={}", error_number);
      ::shutdown(watcher_.descriptor_, SHUT_RDWR);  // The peer must not wait for a reply.
      return;
    }
    // The second operation keeps the read queue from becoming empty. Otherwise, Asio would call
    // epoll_ctl for each event, because an exception operation is queued.
    start_operation(Readiness::kInput);
    start_operation(Readiness::kInput);
    start_operation(Readiness::kHangup);
  }

  ~Registration() {
    for (Operation* operation : operations_) operation->registration = nullptr;
    reactor_.deregister_descriptor(watcher_.descriptor_, state_, /*closing=*/false);
    reactor_.cleanup_descriptor_data(state_);
  }

  void start_operation(Readiness readiness) {
    queue_operation(*operations_.emplace_back(new Operation(*this, readiness)));
  }

  // While the flag is set, the next event of this kind completes one operation.
  bool& get_armed_flag(Readiness readiness) {
    return armed_flags_.at(static_cast<std::size_t>(readiness));
  }

 private:
  using Reactor = asio::detail::reactor;

  // Owned by the reactor. It deletes itself when it completes without a registration.
  struct Operation : asio::detail::reactor_op {
    Operation(Registration& owner, Readiness awaited_readiness)
        : reactor_op({}, &get_status, &complete_operation),
          registration(&owner),
          readiness(awaited_readiness) {}

    // The reactor calls this speculatively before it queues the operation, then on an event.
    static status get_status(reactor_op* base) {
      const auto* operation = static_cast<Operation*>(base);
      bool& is_armed = operation->registration->get_armed_flag(operation->readiness);
      return std::exchange(is_armed, false) ? done : not_done;
    }

    static void complete_operation(void* scheduler, asio::detail::operation* base,
                                   const boost::system::error_code& /*error*/,
                                   std::size_t /*byte_count*/) {
      auto* operation = static_cast<Operation*>(base);
      if (scheduler == nullptr || operation->registration == nullptr) {
        delete operation;
        return;
      }
      operation->registration->queue_operation(*operation);
      operation->registration->watcher_.dispatch_event(operation->readiness);
    }

    Registration* registration;
    Readiness readiness;
  };

  void queue_operation(Operation& operation) {
    static constexpr std::array kTypes{Reactor::read_op, Reactor::write_op, Reactor::except_op};
    reactor_.start_op(kTypes.at(static_cast<std::size_t>(operation.readiness)),
                      watcher_.descriptor_, state_, &operation, /*is_continuation=*/false,
                      /*allow_speculative=*/true);
    get_armed_flag(operation.readiness) = true;
  }

  ReadinessWatcher& watcher_;
  Reactor& reactor_;
  Reactor::per_descriptor_data state_ = nullptr;
  std::vector<Operation*> operations_;
  std::array<bool, 3> armed_flags_{};
};

ReadinessWatcher::ReadinessWatcher(AsioEventLoop& loop, int descriptor,
                                   Function<void(Readiness)> on_ready)
    : loop_(loop),
      descriptor_(descriptor),
      on_ready_(std::move(on_ready)),
      registration_(std::make_unique<Registration>(*this)) {}

ReadinessWatcher::~ReadinessWatcher() = default;

void ReadinessWatcher::request_output_event() {
  if (registration_->get_armed_flag(Readiness::kOutput)) return;
  registration_->start_operation(Readiness::kOutput);
}

void ReadinessWatcher::dispatch_event(Readiness readiness) {
  if (readiness == Readiness::kOutput) {
    // Asio never clears EPOLLOUT, which would wake the loop each time the peer reads a reply.
    registration_.reset();
    registration_ = std::make_unique<Registration>(*this);
  }
  on_ready_(readiness);
}

}  // namespace bootcache
