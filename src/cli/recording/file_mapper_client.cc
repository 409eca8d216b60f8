#include "cli/recording/file_mapper_client.h"

#include <sys/socket.h>

#include <filesystem>

#include "cluster/transport/async_socket.h"
#include "common/os/subprocess.h"
#include "file_mapper/protocol.h"

namespace bootcache {
namespace {

Task<Status> send_to_mapper(AsyncSocket& socket, ByteSpan bytes) {
  while (true) {
    bytes = bytes.subspan(CO_TRY(socket.send_bytes(bytes)));
    if (bytes.empty()) co_return {};
    co_await socket.wait_until_writable();
  }
}

Task<Result<MapperMessage>> receive_from_mapper(AsyncSocket& socket) {
  MapperMessage message;
  for (MutableByteSpan bytes = view_mutable_object_bytes(message);;) {
    const Result<std::size_t> length = socket.receive_bytes(bytes);
    if (!length) {
      co_return make_error(ErrorCode::kUnavailable,
                           "{} has crashed, or exceeded its limit of CPU time or memory",
                           kFileMapperProgram);
    }
    bytes = bytes.subspan(*length);
    if (bytes.empty()) co_return message;
    co_await socket.wait_until_readable();
  }
}

Task<Status> send_disk_block(CommandContext& context, AsyncSocket& socket, RecordingDisk& disk,
                             std::uint64_t block_index) {
  if (block_index * kBlockSize >= disk.get_size_bytes())
    co_return make_error(ErrorCode::kCorruption, "a file system names block {}", block_index);
  const ReadSegments segments = CO_TRY(co_await context.apply_array_timeout(
      disk.read_range({block_index * kBlockSize, kBlockSize})));
  co_return co_await send_to_mapper(socket, segments.front().bytes);
}

}  // namespace

Task<Result<BlockIndexes>> map_blocks_in_child(CommandContext& context, RecordingDisk& old_disk,
                                               RecordingDisk& new_disk, BlockIndexes blocks) {
  auto [parent_socket, child_socket] = CO_TRY(create_socket_pair());
  AsyncSocket socket(context.get_loop(), std::move(parent_socket));
  const Subprocess child =
      CO_TRY(Subprocess::start_process({.arguments = {std::filesystem::path(get_executable_path())
                                                          .replace_filename(kFileMapperProgram)},
                                        .output_descriptor = child_socket.get()}));
  child_socket.reset();

  const MappingJob job{old_disk.get_size_bytes(), new_disk.get_size_bytes(), blocks.size()};
  CO_TRY(co_await send_to_mapper(socket, view_object_bytes(job)));
  CO_TRY(co_await send_to_mapper(socket, std::as_bytes(std::span(blocks))));
  BootProfile result;
  while (true) {
    const auto [type, value] = CO_TRY(co_await receive_from_mapper(socket));
    if (type == MapperMessage::Type::kResultBlock) {
      result.append_block(value);
    } else if (type != MapperMessage::Type::kEnd) {
      RecordingDisk& disk = type == MapperMessage::Type::kReadOldBlock ? old_disk : new_disk;
      CO_TRY(co_await send_disk_block(context, socket, disk, value));
    } else if (value > 0) {
      co_return result.get_blocks();
    } else {
      co_return make_error(ErrorCode::kNotFound,
                           "the versions have no ext4 or NTFS file in common that boots read");
    }
  }
}

}  // namespace bootcache
