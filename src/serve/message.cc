#include "serve/message.h"

#include <fmt/format.h>

#include <boost/beast/http/status.hpp>

#include "serve/limits.h"

namespace tidecp::serve {

namespace http = boost::beast::http;

Message::Message() {
  parser_.header_limit(kMaxHeaderBytes);
  parser_.body_limit(kMaxBodyBytes);
}

size_t Message::parse(BytesView input) {
  if (input.empty()) return 0;
  parser_.eager(has_header());
  boost::system::error_code error;
  const size_t used = parser_.put(boost::asio::buffer(input), error);
  // The line before a chunk, and the trailer after the last, have the limit of a header too.
  if (error == http::error::header_limit ||
      (error == http::error::need_more && input.size() - used > kMaxHeaderBytes)) {
    throw Rejection(431, fmt::format("a header may hold at most {} bytes", kMaxHeaderBytes));
  }
  if (!error || error == http::error::need_more) return used;
  if (error == http::error::body_limit) {
    throw Rejection(413, fmt::format("a body may hold at most {} bytes", kMaxBodyBytes));
  }
  throw Rejection(400, "the request is not valid HTTP: " + error.message());
}

std::optional<size_t> Message::declared_length() const {
  const auto length = parser_.content_length();
  return length ? std::optional(*length) : std::nullopt;
}

void Message::set_header(std::string_view name, std::string_view value) {
  headers_[std::string(name)] = value;
}

void Message::reply(int status, std::string_view content_type, BytesView body) {
  set_header("Content-Length", std::to_string(body.size()));
  // The rest of an unread body would be taken for the next request.
  keeps_alive_ = !is_last_ && is_whole() && parser_.keep_alive();
  begin(status, content_type);
  if (parser_.get().method() != http::verb::head) output_ += body;
}

void Message::stream(std::string_view content_type, BytesView first, Source rest) {
  source_ = std::move(rest);
  // HTTP/1.0 has no chunks, and ends a body by closing.
  if (has_chunks()) set_header("Transfer-Encoding", "chunked");
  keeps_alive_ = !is_last_ && is_whole() && parser_.keep_alive() && has_chunks();
  begin(200, content_type);
  add_piece(first);
}

void Message::make_more() {
  Bytes piece;
  if (!source_(piece)) source_ = nullptr;
  add_piece(piece);
}

void Message::begin(int status, std::string_view content_type) {
  status_ = status;
  const auto out = std::back_inserter(output_);
  fmt::format_to(out, "HTTP/1.{} {} {}\r\nContent-Type: {}\r\n", has_chunks() ? 1 : 0, status,
                 std::string_view(http::obsolete_reason(http::int_to_status(status))),
                 content_type);
  for (const auto& [name, value] : headers_) fmt::format_to(out, "{}: {}\r\n", name, value);
  if (!keeps_alive_) output_ += "Connection: close\r\n";
  if (keeps_alive_ && !has_chunks()) output_ += "Connection: keep-alive\r\n";
  output_ += "Cache-Control: no-store\r\nX-Content-Type-Options: nosniff\r\n\r\n";
}

void Message::add_piece(BytesView piece) {
  constexpr size_t kFramingBytes = 32;
  output_.reserve(output_.size() + piece.size() + kFramingBytes);
  const bool is_chunk = has_chunks() && !piece.empty();
  if (is_chunk) output_ += fmt::format("{:x}\r\n", piece.size());
  output_ += piece;
  if (is_chunk) output_ += "\r\n";
  if (has_chunks() && !has_more()) output_ += "0\r\n\r\n";
}

}  // namespace tidecp::serve
