#include "cluster/transport/tls_session.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <algorithm>

#include "common/assert.h"
#include "common/units.h"

namespace bootcache {
namespace {

// Empties the thread's error queue, which SSL_get_error requires before the next call.
std::string take_error_reason() {
  const char* reason = ERR_reason_error_string(ERR_peek_error());
  ERR_clear_error();
  return reason != nullptr ? reason : "connection closed";
}

SSL_SESSION* make_psk_session(SSL* ssl, const ClusterKey& key) {
  constexpr std::array<unsigned char, 2> kAes128GcmSha256 = {0x13, 0x01};
  SSL_SESSION* session = SSL_SESSION_new();
  BOOTCACHE_ASSERT(session != nullptr &&
                   SSL_SESSION_set1_master_key(session, key.secret.data(), key.secret.size()) &&
                   SSL_SESSION_set_cipher(session, SSL_CIPHER_find(ssl, kAes128GcmSha256.data())) &&
                   SSL_SESSION_set_protocol_version(session, TLS1_3_VERSION));
  return session;
}

}  // namespace

struct TlsSession::Callbacks {
  static int offer_key(SSL* ssl, const EVP_MD* /*digest*/, const unsigned char** identity,
                       std::size_t* identity_length, SSL_SESSION** session) {
    const ClusterKey& key = static_cast<TlsSession*>(SSL_get_app_data(ssl))->get_key();
    thread_local std::string key_id;  // OpenSSL copies it after this function returns.
    key_id = key.compute_id();
    *identity = reinterpret_cast<const unsigned char*>(key_id.data());
    *identity_length = key_id.size();
    *session = make_psk_session(ssl, key);
    return 1;
  }

  // Without a session the handshake fails, because the server has no certificate.
  static int find_key(SSL* ssl, const unsigned char* identity, std::size_t identity_length,
                      SSL_SESSION** session) {
    ClusterKeys& keys = static_cast<TlsSession*>(SSL_get_app_data(ssl))->keys_;
    const std::string_view key_id(reinterpret_cast<const char*>(identity), identity_length);
    const auto key = std::ranges::find(keys, key_id, &ClusterKey::compute_id);
    *session = nullptr;
    if (key != keys.end()) {
      std::iter_swap(key, keys.begin());
      *session = make_psk_session(ssl, keys.front());
    }
    return 1;
  }

  static int read_input(BIO* bio, char* destination, std::size_t capacity, std::size_t* length) {
    ByteSpan* input = static_cast<TlsSession*>(BIO_get_data(bio))->input_;
    BIO_clear_retry_flags(bio);
    if (input == nullptr || input->empty()) {
      BIO_set_retry_read(bio);
      return 0;
    }
    *length = to_text(*input).copy(destination, capacity);
    *input = input->subspan(*length);
    return 1;
  }

  // The only output during decryption is an alert before the connection closes. It is discarded.
  static int write_output(BIO* bio, const char* source, std::size_t size, std::size_t* length) {
    if (Bytes* output = static_cast<TlsSession*>(BIO_get_data(bio))->output_) {
      ByteWriter(*output).write_bytes(to_bytes({source, size}));
    }
    *length = size;
    return 1;
  }

  static BIO_METHOD* make_bio_method() {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "bootcache");
    BOOTCACHE_ASSERT(method != nullptr);
    BIO_meth_set_read_ex(method, read_input);
    BIO_meth_set_write_ex(method, write_output);
    BIO_meth_set_ctrl(
        method, [](BIO*, int command, long, void*) -> long { return command == BIO_CTRL_FLUSH; });
    return method;
  }

  static SSL_CTX* make_context() {
    SSL_CTX* context = SSL_CTX_new(TLS_method());
    BOOTCACHE_ASSERT(context != nullptr && SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) &&
                     SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") &&
                     SSL_CTX_set1_groups_list(context, "X25519") &&
                     SSL_CTX_set_num_tickets(context, 0));
    SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
    SSL_CTX_clear_options(context, SSL_OP_ENABLE_MIDDLEBOX_COMPAT);
    SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS);
    SSL_CTX_set_psk_use_session_callback(context, offer_key);
    SSL_CTX_set_psk_find_session_callback(context, find_key);
    return context;
  }
};

TlsSession::TlsSession(Role role, ClusterKeys keys)
    : keys_(std::move(keys)), ssl_(nullptr, SSL_free) {
  static SSL_CTX* const context = Callbacks::make_context();
  static const BIO_METHOD* const bio_method = Callbacks::make_bio_method();
  ssl_.reset(SSL_new(context));
  BIO* bio = BIO_new(bio_method);
  BOOTCACHE_ASSERT(ssl_ && bio != nullptr);
  BIO_set_data(bio, this);
  SSL_set_bio(ssl_.get(), bio, bio);
  SSL_set_app_data(ssl_.get(), this);
  if (role == Role::kServer) {
    SSL_set_accept_state(ssl_.get());
  } else {
    // No certificate authority is trusted, so a server cannot substitute a certificate for the key.
    SSL_set_verify(ssl_.get(), SSL_VERIFY_PEER, nullptr);
    SSL_set_connect_state(ssl_.get());
  }
}

TlsSession::~TlsSession() = default;

Result<bool> TlsSession::continue_handshake(ByteSpan& input, Bytes& output) {
  input_ = &input;
  output_ = &output;
  const int result = SSL_do_handshake(ssl_.get());
  if (result == 1 && SSL_session_reused(ssl_.get())) return true;
  if (SSL_get_error(ssl_.get(), result) == SSL_ERROR_WANT_READ) return false;
  return make_error(ErrorCode::kPermissionDenied,
                    "TLS authentication failed ({}): both ends need the same cluster key; check "
                    "--key-file",
                    take_error_reason());
}

Result<std::size_t> TlsSession::decrypt_bytes(ByteSpan& input, MutableByteSpan plaintext) {
  input_ = &input;
  output_ = nullptr;
  if (input.empty() && !SSL_has_pending(ssl_.get())) return 0;
  std::size_t length = 0;
  if (SSL_read_ex(ssl_.get(), plaintext.data(), plaintext.size(), &length)) return length;
  if (SSL_get_error(ssl_.get(), 0) == SSL_ERROR_WANT_READ) return 0;
  return make_error(ErrorCode::kUnavailable, "TLS decryption failed: {}", take_error_reason());
}

Status TlsSession::encrypt_bytes(ByteSpan plaintext, Bytes& output) {
  input_ = nullptr;
  output_ = &output;
  if (plaintext.empty()) return {};
  if (sent_record_count_ >= kRecordsPerKey &&
      SSL_key_update(ssl_.get(), SSL_KEY_UPDATE_NOT_REQUESTED)) {
    sent_record_count_ = 0;
  }
  sent_record_count_ += divide_rounding_up(plaintext.size(), SSL3_RT_MAX_PLAIN_LENGTH);
  std::size_t length = 0;
  if (SSL_write_ex(ssl_.get(), plaintext.data(), plaintext.size(), &length)) return {};
  return make_error(ErrorCode::kUnavailable, "TLS encryption failed: {}", take_error_reason());
}

}  // namespace bootcache
