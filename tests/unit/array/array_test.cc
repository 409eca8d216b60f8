#include "array/array.h"

#include <sys/resource.h>
#include <sys/stat.h>

#include <future>

#include "common/async/async.h"
#include "common/nbd_uri.h"
#include "common/os/file_system.h"
#include "common/os/socket.h"
#include "common/os/subprocess.h"
#include "support/test_helpers.h"

namespace bootcache {
namespace {

constexpr std::uint64_t kFullBlockCount = 8;
constexpr std::uint32_t kLastBlockLength = 1234;

// A repository directory with the object "data", which nbdkit can serve.
class ArrayTest : public testing::Test {
 protected:
  ArrayTest() { replace_data(kFullBlockCount * kBlockSize + kLastBlockLength); }

  [[nodiscard]] std::string get_path(const std::string& name) const {
    return directory_.get_path() + "/" + name;
  }

  [[nodiscard]] std::string get_server_uri() const {
    return fmt::format("nbd://127.0.0.1:{}", require_value(get_local_port(listener_)));
  }

  void replace_data(std::size_t size_bytes) {
    data_ = make_random_bytes(size_bytes, /*seed=*/size_bytes);
    require_value(get_posix_file_system().replace_file(get_path("data"), data_));
  }

  // Passes listener_ by socket activation, so the port is free and survives a restart.
  void start_server(const std::vector<std::string>& filter_arguments = {}) {
    std::vector<std::string> arguments = {
        "sh", "-c",   R"(LISTEN_PID=$$ LISTEN_FDS=1 exec nbdkit "$@" 3<&1 1>&2)",
        "sh", "file", "dir=" + directory_.get_path()};
    arguments.insert(arguments.end(), filter_arguments.begin(), filter_arguments.end());
    server_.reset();
    server_ = require_value(
        Subprocess::start_process({.arguments = arguments, .output_descriptor = listener_.get()}));
  }

  void open_location(const std::string& location) {
    array_ = require_value(open_array(loop_, location));
  }

  Result<Block> read_block(const ArrayExtent& extent) {
    return run_until_complete(loop_, array_->read_block(extent));
  }

  void expect_data(const Result<Block>& block, const ArrayExtent& extent) {
    EXPECT_EQ(require_value(block).get_fingerprint(),
              compute_fingerprint(ByteSpan(data_).subspan(extent.offset, extent.length)));
  }

  void expect_readable(const ArrayExtent& extent) { expect_data(read_block(extent), extent); }

  const ArrayExtent first_extent_{"data", 0, kBlockSize};
  TemporaryDirectory directory_;
  Bytes data_;
  FileDescriptor listener_ = require_value(listen_on_tcp({"127.0.0.1", 0}));
  std::optional<Subprocess> server_;
  AsioEventLoop loop_;
  std::unique_ptr<Array> array_;
  TaskScope tasks_;
};

class ArrayBackEndTest : public ArrayTest, public testing::WithParamInterface<std::string> {
 protected:
  ArrayBackEndTest() {
    if (GetParam() == "nbd") start_server();
    open_location(server_ ? get_server_uri() : directory_.get_path());
  }
};

INSTANTIATE_TEST_SUITE_P(BackEnds, ArrayBackEndTest, testing::Values("file", "nbd"));

TEST_P(ArrayBackEndTest, ConcurrentReadsReturnTheirOwnBytes) {
  const auto get_extent = [](std::size_t index) {
    return ArrayExtent{"data", index % kFullBlockCount * kBlockSize, kBlockSize};
  };
  std::vector<Task<Result<Block>>> reads;
  while (reads.size() < 500) reads.push_back(array_->read_block(get_extent(reads.size())));
  const auto blocks = run_until_complete(loop_, gather_results(loop_, std::move(reads)));
  for (std::size_t index = 0; index < blocks.size(); ++index)
    expect_data(blocks[index], get_extent(index));
}

TEST_P(ArrayBackEndTest, UnalignedLastBlockIsReadable) {
  expect_readable({"data", kFullBlockCount * kBlockSize, kLastBlockLength});
}

TEST_P(ArrayBackEndTest, TruncatedObjectIsCorruptUntilReplaced) {
  const ArrayExtent extent{"data", kFullBlockCount * kBlockSize, kBlockSize};
  EXPECT_TRUE(has_error(read_block(extent), ErrorCode::kCorruption, "truncated"));
  replace_data(kMiB);
  expect_readable(extent);
}

TEST_P(ArrayBackEndTest, ClosedObjectIsOpenedAgain) {
  expect_readable(first_extent_);
  replace_data(kMiB);
  array_->close_object("data");
  expect_readable(first_extent_);
}

TEST_P(ArrayBackEndTest, ClosedObjectKeepsNoThread) {
  const auto count_threads = [] {
    return require_value(get_posix_file_system().list_directory("/proc/self/task")).size();
  };
  expect_readable(first_extent_);
  const std::size_t thread_count = count_threads();

  array_->close_object(first_extent_.object);

  // An idle thread would exit by itself after 10 s, but keep its stack.
  for (int attempt = 0; attempt < 50 && count_threads() >= thread_count; ++attempt)
    run_until_complete(loop_, sleep_for(loop_, 100ms));
  EXPECT_LT(count_threads(), thread_count);
  expect_readable(first_extent_);
}

TEST_P(ArrayBackEndTest, MissingObjectIsNotFoundUntilCreated) {
  const ArrayExtent extent{"name with ?%", 0, kBlockSize};
  EXPECT_TRUE(has_error(read_block(extent), ErrorCode::kNotFound));
  EXPECT_TRUE(has_error(run_until_complete(loop_, array_->read_tail(extent.object, 0)),
                        ErrorCode::kNotFound));
  require_value(get_posix_file_system().replace_file(get_path(extent.object), data_));
  expect_readable(extent);
}

TEST_P(ArrayBackEndTest, TailReflectsCurrentContent) {
  const auto read_tail = [&](std::uint64_t offset) {
    return require_value(run_until_complete(loop_, array_->read_tail("data", offset)));
  };
  EXPECT_EQ(read_tail(0), data_);
  EXPECT_EQ(read_tail(data_.size()), Bytes());
  EXPECT_TRUE(has_error(run_until_complete(loop_, array_->read_tail("data", data_.size() + 1)),
                        ErrorCode::kCorruption));
  replace_data(kMiB);
  EXPECT_EQ(read_tail(kMiB - 3), Bytes(data_.end() - 3, data_.end()));
}

TEST_P(ArrayBackEndTest, CancelledReadsDoNotAffectLaterReads) {
  for (int count = 0; count < 20; ++count) {
    tasks_.spawn_task(array_->read_block(first_extent_),
                      [](const Result<Block>&) { ADD_FAILURE(); });
    tasks_.cancel_tasks();
    expect_readable(first_extent_);
  }
}

TEST_F(ArrayTest, ObjectsOutsideRepositoryAreReadable) {
  start_server();
  open_location(get_path("missing"));
  expect_readable({get_path("data"), 0, kBlockSize});
  expect_readable({get_server_uri() + "/data", 0, kBlockSize});
}

TEST_F(ArrayTest, KilledServerFailsOutstandingReadAndIsReconnected) {
  start_server({"--filter=delay", "delay-read=600"});
  open_location(get_server_uri());
  tasks_.spawn_task(array_->read_block(first_extent_), [&](const Result<Block>& block) {
    EXPECT_TRUE(has_error(block, ErrorCode::kUnavailable));
    loop_.request_stop();
  });
  // This read shares the first one's connection, and fails without a request.
  EXPECT_FALSE(read_block({"data", kGiB, kBlockSize}));
  start_server();
  while (!tasks_.is_empty()) loop_.run_until_stopped();
  expect_readable(first_extent_);
}

TEST_F(ArrayTest, ServerErrorIsIoError) {
  start_server({"--filter=error", "error-pread-rate=1"});
  open_location(get_server_uri());
  EXPECT_TRUE(has_error(read_block(first_extent_), ErrorCode::kIoError));
}

TEST_F(ArrayTest, MissingServerSocketIsUnavailable) {
  open_location(directory_.get_path());
  EXPECT_TRUE(has_error(read_block({"nbd+unix:///?socket=" + get_path("socket"), 0, kBlockSize}),
                        ErrorCode::kUnavailable));
}

// On one core, the server preempts a client of lower priority at each send. The client then never
// waits for a reply, so libnbd receives the refusal without a call of nbd_poll.
TEST_F(ArrayTest, MissingExportIsNotFoundWhenTheHandshakeNeverBlocks) {
  std::async(std::launch::async, [&] {
    pin_to_current_core();
    start_server();
    ASSERT_EQ(::setpriority(PRIO_PROCESS, ::gettid(), 19), 0);
    open_location(get_server_uri());
    for (int read_count = 0; read_count < 20; ++read_count) {
      EXPECT_TRUE(has_error(read_block({"missing", 0, kBlockSize}), ErrorCode::kNotFound,
                            "no export named 'missing'"));
    }
  }).get();
}

TEST_F(ArrayTest, ServerWithoutFixedNewstyleNegotiationIsReadable) {
  start_server({"--mask-handshake=0"});
  open_location(get_server_uri());
  expect_readable(first_extent_);
}

TEST_F(ArrayTest, HungCallsBlockNeitherCatalogNorDestruction) {
  open_location(directory_.get_path());
  // Opening a FIFO blocks until it has a writer. Each name occupies a thread.
  ASSERT_EQ(::mkfifo(get_path("fifo").c_str(), 0600), 0);
  for (std::string name = "fifo"; name.size() < 200; name.insert(0, "./")) {
    tasks_.spawn_task(array_->read_block({name, 0, kBlockSize}),
                      [](const Result<Block>&) { ADD_FAILURE(); });
  }
  EXPECT_EQ(require_value(run_until_complete(loop_, array_->read_tail("data", 0))), data_);
  tasks_.cancel_tasks();
  array_.reset();
}

TEST_F(ArrayTest, InvalidLocationIsRefused) {
  for (const char* location : {"", "nbd://", "nbd://127.0.0.1:1/export", "nfs://server/path"}) {
    EXPECT_TRUE(
        has_error(open_array(loop_, location), ErrorCode::kInvalidArgument, "nbd://HOST:PORT"));
  }
}

TEST_F(ArrayTest, HostLookupResolvesTheRepositoryAndNoCopySources) {
  start_server();
  const std::string uri =
      fmt::format("nbd://array.invalid:{}", require_value(get_local_port(listener_)));
  open_location(uri);
  Result<IpAddresses> addresses = make_error(ErrorCode::kNotFound, "no such host");
  array_->set_host_lookup([&](const std::string& host) {
    EXPECT_EQ(host, "array.invalid");
    return [](Result<IpAddresses> result) -> Task<Result<IpAddresses>> {
      co_return result;
    }(addresses);
  });
  EXPECT_TRUE(has_error(read_block(first_extent_), ErrorCode::kUnavailable, "no such host"));

  addresses = IpAddresses{"127.0.0.254", "127.0.0.1"};  // The first refuses the connection.
  expect_readable(first_extent_);
  expect_readable({uri + "/data", 0, kBlockSize});
  EXPECT_TRUE(has_error(read_block({"missing", 0, kBlockSize}), ErrorCode::kNotFound, uri));
}

TEST(NbdHostNameTest, OnlyTheNameInAnUnencryptedTcpUriIsReplaced) {
  for (const char* uri :
       {"nbd://127.0.0.1/a", "nbd://[::1]/a", "nbds://a/a", "nbd+unix:///a?socket=/a"})
    EXPECT_EQ(find_nbd_host_name(uri), std::nullopt) << uri;
  EXPECT_EQ(replace_nbd_host_name("nbd://nbd:1/nbd", "fe80::1%lo"), "nbd://[fe80::1%25lo]:1/nbd");
}

}  // namespace
}  // namespace bootcache
