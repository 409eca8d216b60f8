#include "common/async/readiness_watcher.h"

#include <sys/socket.h>

#include <array>
#include <atomic>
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
    // With an exception operation queued, Asio calls epoll_ctl whenever the read queue was empty.
    // The first call repeats any event that the loop's thread has already discarded. The second
    // read operation prevents further calls.
    start_operation(Readiness::kHangup);
    start_operation(Readiness::kInput);
    start_operation(Readiness::kInput);
  }

  ~Registration() {
    reactor_.deregister_descriptor(watcher_.descriptor_, state_, /*closing=*/false);
    for (Operation* operation : operations_) operation->registration = nullptr;
    reactor_.cleanup_descriptor_data(state_);
  }

  [[nodiscard]] bool has_operations() const { return !operations_.empty(); }

  void start_operation(Readiness readiness) {
    queue_operation(*operations_.emplace_back(new Operation(*this, readiness)));
  }

  // While the flag is set, the next event of this kind completes one operation.
  std::atomic<bool>& get_armed_flag(Readiness readiness) {
    return armed_flags_.at(static_cast<std::size_t>(readiness));
  }

 private:
  using Reactor = asio::detail::reactor;

  // Owned by the reactor. It deletes itself when it completes without a registration.
  struct Operation : asio::detail::reactor_op {
    Operation(Registration& owner, Readiness awaited_readiness)
        : reactor_op({}, &get_status, &complete_operation),
          loop(owner.watcher_.loop_),
          registration(&owner),
          readiness(awaited_readiness) {}

    // The reactor calls this speculatively before it queues the operation, then on an event,
    // without the loop's lock.
    static status get_status(reactor_op* base) {
      const auto* operation = static_cast<Operation*>(base);
      std::atomic<bool>& is_armed = operation->registration->get_armed_flag(operation->readiness);
      return !is_queueing && is_armed.exchange(false) ? done : not_done;
    }

    static void complete_operation(void* scheduler, asio::detail::operation* base,
                                   const boost::system::error_code& /*error*/,
                                   std::size_t /*byte_count*/) {
      std::unique_ptr<Operation> operation(static_cast<Operation*>(base));
      if (scheduler == nullptr) return;
      const auto lock = operation->loop.lock_loop();
      Registration* const owner = operation->registration;
      if (owner == nullptr) return;
      const Readiness event = operation->readiness;
      owner->queue_operation(*operation.release());
      owner->watcher_.dispatch_event(event);
    }

    static inline thread_local bool is_queueing = false;
    AsioEventLoop& loop;
    Registration* registration;
    Readiness readiness;
  };

  void queue_operation(Operation& operation) {
    static constexpr std::array kTypes{Reactor::read_op, Reactor::write_op, Reactor::except_op};
    get_armed_flag(operation.readiness) = true;
    Operation::is_queueing = true;
    reactor_.start_op(kTypes.at(static_cast<std::size_t>(operation.readiness)),
                      watcher_.descriptor_, state_, &operation, /*is_continuation=*/false,
                      /*allow_speculative=*/true);
    Operation::is_queueing = false;
  }

  ReadinessWatcher& watcher_;
  Reactor& reactor_;
  Reactor::per_descriptor_data state_ = nullptr;
  std::vector<Operation*> operations_;
  std::array<std::atomic<bool>, 3> armed_flags_{};
};

ReadinessWatcher::ReadinessWatcher(AsioEventLoop& loop, int descriptor,
                                   Function<void(Readiness)> on_ready)
    : loop_(loop),
      descriptor_(descriptor),
      on_ready_(std::move(on_ready)),
      registration_(std::make_unique<Registration>(*this)) {}

ReadinessWatcher::~ReadinessWatcher() = default;

bool ReadinessWatcher::is_registered() const { return registration_->has_operations(); }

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
