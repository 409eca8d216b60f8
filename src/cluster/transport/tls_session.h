#pragma once

#include <openssl/types.h>

#include <memory>

#include "cluster/transport/cluster_key.h"
#include "common/bytes.h"

namespace bootcache {

// One end of a TLS 1.3 connection whose only credential is a cluster key. It does no I/O: a
// function consumes ciphertext from the front of `input`, and appends ciphertext to `output`.
class TlsSession {
 public:
  enum class Role { kClient, kServer };

  // TLS 1.3 allows about 2^24 AES-GCM records per traffic key, and OpenSSL does not count them.
  static constexpr std::size_t kRecordsPerKey = 1 << 16;

  // A client offers the first of `keys`. A server accepts any of them.
  TlsSession(Role role, ClusterKeys keys);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;
  ~TlsSession();

  // Returns true once the peer has proved that it has the key, and false if more input is needed.
  // The error is kPermissionDenied, and `output` then has an alert for the peer.
  Result<bool> continue_handshake(ByteSpan& input, Bytes& output);

  // The functions below require a completed handshake.

  [[nodiscard]] const ClusterKey& get_key() const { return keys_.front(); }

  // Returns the length written to `plaintext`, which is zero once `input` is exhausted.
  Result<std::size_t> decrypt_bytes(ByteSpan& input, MutableByteSpan plaintext);
  Status encrypt_bytes(ByteSpan plaintext, Bytes& output);

 private:
  struct Callbacks;

  ClusterKeys keys_;
  // The arguments of the call in progress.
  ByteSpan* input_ = nullptr;
  Bytes* output_ = nullptr;
  std::size_t sent_record_count_ = 0;  // With the current traffic key.
  std::unique_ptr<SSL, void (*)(SSL*)> ssl_;
};

}  // namespace bootcache
