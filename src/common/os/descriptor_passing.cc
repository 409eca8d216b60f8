#include "common/os/descriptor_passing.h"

#include <sys/socket.h>

#include <array>

namespace bootcache {

ssize_t send_with_descriptor(const FileDescriptor& socket, ByteSpan bytes, int descriptor) {
  iovec vector{const_cast<std::byte*>(bytes.data()), bytes.size()};
  msghdr message{.msg_iov = &vector, .msg_iovlen = 1};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  if (descriptor >= 0) {
    message.msg_control = control.data();
    message.msg_controllen = control.size();
    cmsghdr* header = CMSG_FIRSTHDR(&message);
    header->cmsg_level = SOL_SOCKET;
    header->cmsg_type = SCM_RIGHTS;
    header->cmsg_len = CMSG_LEN(sizeof(int));
    std::memcpy(CMSG_DATA(header), &descriptor, sizeof(int));
  }
  return ::sendmsg(socket.get(), &message, MSG_DONTWAIT | MSG_NOSIGNAL);
}

ssize_t receive_with_descriptors(const FileDescriptor& socket, MutableByteSpan destination,
                                 std::vector<FileDescriptor>& descriptors) {
  iovec vector{destination.data(), destination.size()};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(kMaxPassedDescriptorCount * sizeof(int))> control{};
  msghdr message{.msg_iov = &vector,
                 .msg_iovlen = 1,
                 .msg_control = control.data(),
                 .msg_controllen = control.size()};
  const ssize_t length = ::recvmsg(socket.get(), &message, MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
  if (length < 0) return length;
  for (cmsghdr* header = CMSG_FIRSTHDR(&message); header != nullptr;
       header = CMSG_NXTHDR(&message, header)) {
    if (header->cmsg_level != SOL_SOCKET || header->cmsg_type != SCM_RIGHTS) continue;
    ByteReader reader(
        std::as_bytes(std::span(&*CMSG_DATA(header), header->cmsg_len - CMSG_LEN(0))));
    while (!reader.get_remaining_bytes().empty())
      descriptors.emplace_back(reader.read_value<int>());
  }
  return length;
}

}  // namespace bootcache
