#include "cluster/transport/cluster_key.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/limits.h>
#include <openssl/rand.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include <bit>
#include <boost/algorithm/string/predicate.hpp>
#include <filesystem>
#include <sstream>

#include "common/assert.h"
#include "common/os/file_descriptor.h"
#include "common/os/file_system.h"
#include "common/text.h"
#include "image/fingerprint.h"

namespace bootcache {
namespace {

constexpr std::string_view kMagic = "bootcache-cluster-keys";
constexpr int kFormatVersion = 1;
constexpr std::size_t kMaxKeyCount = 4;
constexpr std::size_t kMaxFileBytes = 4096;

ClusterKey generate_key() {
  ClusterKey key;
  BOOTCACHE_ASSERT(RAND_priv_bytes(key.secret.data(), key.secret.size()) == 1);
  return key;
}

std::string encode_keys(const ClusterKeys& keys) {
  std::string text = fmt::format("{} {}\n", kMagic, kFormatVersion);
  for (const ClusterKey& key : keys) text += fmt::format("{:02x}\n", fmt::join(key.secret, ""));
  return text;
}

Result<ClusterKeys> decode_keys(std::string_view text) {
  text = TRY(remove_byte_order_mark(text));
  std::istringstream input{std::string(text)};
  std::string token;
  int version = 0;
  if (!(input >> token >> version) || !boost::iequals(token, kMagic)) {
    return make_error(ErrorCode::kInvalidArgument, "it does not start with '{}'", kMagic);
  }
  if (version != kFormatVersion) {
    return make_error(ErrorCode::kUnsupported,
                      "its format version is {}, and this release reads {}", version,
                      kFormatVersion);
  }
  ClusterKeys keys;
  while (input >> token) {
    // A secret has the same text form as a fingerprint.
    const Result<Fingerprint> secret = parse_fingerprint(token);
    if (!secret) {
      return make_error(ErrorCode::kInvalidArgument, "key {} is not 64 hexadecimal digits",
                        keys.size() + 1);
    }
    keys.push_back(std::bit_cast<ClusterKey>(*secret));
  }
  if (keys.empty() || keys.size() > kMaxKeyCount) {
    return make_error(ErrorCode::kInvalidArgument, "it has {} keys, expected 1 to {}", keys.size(),
                      kMaxKeyCount);
  }
  return keys;
}

Result<ClusterKeys> read_keys(const std::string& path) {
  Bytes content(kMaxFileBytes);
  const auto file = TRY(get_posix_file_system().open_file(path, OpenMode::kReadOnly));
  content.resize(TRY(file->read_at(0, content)));
  return decode_keys(to_text(content));
}

// Writes a file of mode 0600 beside `path`, which `install_file` then links or renames.
template <typename InstallFunction>
Status write_keys(const std::string& path, const ClusterKeys& keys, InstallFunction install_file) {
  FileSystem& file_system = get_posix_file_system();
  std::string temporary_path = path + ".XXXXXX";
  if (!FileDescriptor(::mkostemp(temporary_path.data(), O_CLOEXEC))) {
    return make_errno_error("cannot write key file '{}'", path);
  }
  const Status status = [&]() -> Status {
    const auto file = TRY(file_system.open_file(temporary_path, OpenMode::kReadWrite));
    TRY(file->write_at(0, to_bytes(encode_keys(keys))));
    TRY(file->sync_data());
    return install_file(temporary_path);
  }();
  TRY(file_system.remove_file(temporary_path));
  TRY(status);
  return file_system.sync_directory(get_parent_directory(path));
}

// The destination can have inherited another ACL from its directory.
bool copy_acl(const std::string& source_path, const std::string& destination_path) {
  for (const char* name : {"system.posix_acl_access", "system.nfs4_acl"}) {
    Bytes acl(XATTR_SIZE_MAX);
    const ssize_t length = ::getxattr(source_path.c_str(), name, acl.data(), acl.size());
    if (length >= 0) {
      if (::setxattr(destination_path.c_str(), name, acl.data(), length, 0) != 0) return false;
    } else if (errno == ENODATA) {
      if (::removexattr(destination_path.c_str(), name) != 0 && errno != ENODATA) return false;
    } else if (errno != ENOTSUP) {
      return false;
    }
  }
  return true;
}

Result<FileDescriptor> lock_key_file(const std::string& path) {
  while (true) {
    // Only on NFS does an exclusive lock need write access.
    FileDescriptor file(::open(path.c_str(), O_RDWR | O_CLOEXEC));
    if (!file) file = FileDescriptor(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
    struct stat locked_file{};
    struct stat named_file{};
    if (!file || ::flock(file.get(), LOCK_EX) != 0 || ::fstat(file.get(), &locked_file) != 0 ||
        ::stat(path.c_str(), &named_file) != 0) {
      return make_errno_error("cannot lock key file '{}'", path);
    }
    // The lock's previous holder may have replaced the file.
    if (locked_file.st_ino == named_file.st_ino) return file;
  }
}

// `edit_keys` takes a ClusterKeys& and returns a Status.
template <typename EditFunction>
Result<ClusterKeys> update_key_file(const std::string& link_path, EditFunction edit_keys) {
  const Result<FileDescriptor> lock = lock_key_file(link_path);
  ClusterKeys keys = TRY(load_key_file(link_path));  // Its errors are more helpful.
  if (!lock) return Failure(lock.error());
  TRY(edit_keys(keys));
  std::error_code error;
  const std::string path = std::filesystem::canonical(link_path, error);
  TRY(write_keys(path, keys, [&](const std::string& temporary_path) -> Status {
    struct stat attributes{};
    if (::stat(path.c_str(), &attributes) != 0 ||
        ::chown(temporary_path.c_str(), attributes.st_uid, attributes.st_gid) != 0 ||
        !copy_acl(path, temporary_path) ||
        ::chmod(temporary_path.c_str(), attributes.st_mode & ACCESSPERMS) != 0) {
      return make_errno_error("cannot keep the owner and mode of key file '{}'", path);
    }
    return get_posix_file_system().rename_file(temporary_path, path);
  }));
  return keys;
}

}  // namespace

std::string ClusterKey::compute_id() const {
  const std::string input = fmt::format("bootcache key id {:02x}", fmt::join(secret, ""));
  return compute_fingerprint(to_bytes(input)).to_hex().substr(0, 16);
}

Status create_key_file(const std::string& path) {
  TRY(get_posix_file_system().create_directories(get_parent_directory(path)));
  return write_keys(path, {generate_key()}, [&](const std::string& temporary_path) {
    return get_posix_file_system().link_file(temporary_path, path);
  });
}

Result<ClusterKeys> load_key_file(const std::string& path) {
  Result<ClusterKeys> keys = read_keys(path);
  if (keys) return keys;
  return make_error(classify_config_error(path, keys.error()),
                    "cannot use key file '{}': {}; set --key-file to a readable copy of the file "
                    "that 'bootcache cluster init' created",
                    path, keys.error().message);
}

Result<ClusterKeys> rotate_key(const std::string& path) {
  return update_key_file(path, [&](ClusterKeys& keys) -> Status {
    if (keys.size() == kMaxKeyCount) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "key file '{}' already has the maximum of {} keys; finish the previous "
                        "rotation by removing the old keys",
                        path, kMaxKeyCount);
    }
    keys.insert(keys.begin(), generate_key());
    return {};
  });
}

Result<ClusterKeys> remove_old_keys(const std::string& path, const ClusterKey& current_key) {
  return update_key_file(path, [&](ClusterKeys& keys) -> Status {
    if (keys.front() != current_key) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "the current key of '{}' has changed from {} to {}, so no key was removed; "
                        "copy the file to every host, then run 'bootcache key prune' again",
                        path, current_key.compute_id(), keys.front().compute_id());
    }
    keys.resize(1);
    return {};
  });
}

}  // namespace bootcache
