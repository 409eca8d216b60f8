#include "common/json.h"

namespace bootcache {
namespace {

// Copying or printing a value recurses once per level.
constexpr std::size_t kMaxJsonDepth = 64;
// The parser's message quotes the last token, which can be the whole text.
constexpr std::size_t kMaxParseErrorLength = 256;

class JsonValidator final : public nlohmann::json_sax<Json> {
 public:
  [[nodiscard]] const std::string& get_error_message() const { return error_message_; }

  bool null() override { return true; }
  bool boolean(bool /*value*/) override { return true; }
  bool number_integer(number_integer_t /*value*/) override { return true; }
  bool number_unsigned(number_unsigned_t /*value*/) override { return true; }
  bool number_float(number_float_t /*value*/, const string_t& /*text*/) override { return true; }
  bool string(string_t& /*value*/) override { return true; }
  bool binary(binary_t& /*value*/) override { return true; }
  bool key(string_t& /*value*/) override { return true; }
  bool start_object(std::size_t /*size*/) override { return enter_container(); }
  bool end_object() override { return leave_container(); }
  bool start_array(std::size_t /*size*/) override { return enter_container(); }
  bool end_array() override { return leave_container(); }

  bool parse_error(std::size_t /*position*/, const std::string& /*token*/,
                   const Json::exception& exception) override {
    error_message_ = std::string_view(exception.what()).substr(0, kMaxParseErrorLength);
    return false;
  }

 private:
  bool enter_container() {
    if (++depth_ <= kMaxJsonDepth) return true;
    error_message_ = fmt::format("nesting exceeds the limit of {} levels", kMaxJsonDepth);
    return false;
  }

  bool leave_container() {
    --depth_;
    return true;
  }

  std::size_t depth_ = 0;
  std::string error_message_;
};

}  // namespace

Status validate_json(std::string_view text) {
  JsonValidator validator;
  if (Json::sax_parse(text, &validator)) return {};
  return make_error(ErrorCode::kInvalidArgument, "invalid JSON: {}", validator.get_error_message());
}

}  // namespace bootcache
