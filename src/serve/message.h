#pragma once

#include <boost/beast/http/parser.hpp>
#include <map>

#include "serve/exchange.h"

namespace tidecp::serve {

// An Exchange in the syntax of HTTP/1.1. It does no I/O: its owner feeds it the request's bytes,
// and takes away the reply's.
class Message final : public Exchange {
 public:
  Message();

  // Parses a step further: to the end of the header, or else as much of the body as there is.
  // Returns how many bytes it used. Throws a Rejection of 400, 413 or 431.
  size_t parse(BytesView input);
  bool has_header() const { return parser_.is_header_done(); }
  bool is_whole() const { return parser_.is_done(); }

  // The memory that the part of the header which has been parsed takes.
  size_t field_bytes() const { return field_bytes_; }

  // The body so far. Its owner decides how much is reserved for it.
  Bytes& body() { return parser_.get().body(); }
  std::optional<size_t> declared_length() const;

  void on_body_freed(std::function<void()> tell) { on_body_freed_ = std::move(tell); }
  void note_wait(Duration waited) { waited_ = waited; }
  void watch_client(std::function<bool()> is_abandoned) { is_abandoned_ = std::move(is_abandoned); }

  // What follows the output of reply_around().
  struct SharedPart {
    std::shared_ptr<const void> owner;
    BytesView bytes;
    Bytes tail;
  };
  SharedPart take_shared() { return std::exchange(shared_, {}); }

  // The reply's bytes that are ready, and whether make_more() would give others.
  Bytes take_output() { return std::exchange(output_, {}); }
  size_t output_bytes() const { return output_.size() + shared_.bytes.size(); }
  bool has_more() const { return source_ != nullptr; }
  void make_more();

  // Whether only the connection's end tells the client that the reply is whole.
  bool ends_by_closing() const { return has_more() && !has_chunks(); }

  // Whether another request may follow, once the whole reply is sent.
  bool keeps_alive() const { return keeps_alive_; }
  void make_last() { is_last_ = true; }  // Call it before the reply begins.

  std::string_view method() const override { return parser_.get().method_string(); }
  std::string_view target() const override { return parser_.get().target(); }
  std::string_view header(std::string_view name) const override { return parser_.get()[name]; }
  Bytes take_body() override { return std::exchange(body(), {}); }
  BytesView peek_body() const override { return parser_.get().body(); }
  Duration waited() const override { return waited_; }
  void note_body_freed() override { on_body_freed_(); }
  bool is_abandoned() const override { return is_abandoned_ && is_abandoned_(); }
  void set_header(std::string_view name, std::string_view value) override;
  void reply(int status, std::string_view content_type, BytesView body) override;
  void reply_around(std::string_view content_type, BytesView head, BytesView middle, BytesView tail,
                    std::shared_ptr<const void> owner) override;
  void stream(std::string_view content_type, BytesView first, Source rest) override;
  int status() const override { return status_; }

 private:
  // Beast's string_body would reserve the length that a client declares, before any of it arrives.
  struct Body {
    using value_type = Bytes;

    struct reader {  // NOLINT(readability-identifier-naming): Beast asks for this name.
      reader(auto& /*header*/, Bytes& body) : body(body) {}
      static void init(const auto& /*length*/, boost::system::error_code& error) { error = {}; }
      static void finish(boost::system::error_code& error) { error = {}; }
      size_t put(boost::asio::const_buffer bytes, boost::system::error_code& error) {
        error = {};
        body.append(static_cast<const char*>(bytes.data()), bytes.size());
        return bytes.size();
      }

      Bytes& body;
    };
  };

  bool has_chunks() const { return parser_.get().version() > 10; }
  bool is_head() const { return parser_.get().method() == boost::beast::http::verb::head; }
  void check_fields();
  [[noreturn]] void refuse(int status, const std::string& cause);
  void begin_whole(int status, std::string_view content_type, size_t length);
  void begin(int status, std::string_view content_type);
  void add_piece(BytesView piece);

  boost::beast::http::request_parser<Body> parser_;
  std::map<std::string, std::string> headers_;
  std::function<void()> on_body_freed_ = [] {};
  std::function<bool()> is_abandoned_;
  Duration waited_{};
  Bytes output_;
  SharedPart shared_;
  Source source_;
  size_t header_bytes_ = 0;  // As they were sent.
  size_t field_bytes_ = 0;
  int status_ = 0;
  bool keeps_alive_ = false;
  bool is_last_ = false;
};

}  // namespace tidecp::serve
