#include "serve/message.h"

#include <fmt/chrono.h>

#include <boost/beast/core/string.hpp>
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
  const bool had_header = has_header();
  parser_.eager(had_header);
  boost::system::error_code error;
  size_t used = 0;
  try {
    used = parser_.put(boost::asio::buffer(input), error);
  } catch (const std::length_error&) {  // Beast's word for a field of over 64 KiB.
    error = http::error::header_limit;
  }
  // Beast applies its limit to each call by itself. The line before a chunk, and the trailer after
  // the last, have the limit of a header too.
  if (!had_header) header_bytes_ += used;
  const size_t waiting = error == http::error::need_more ? input.size() - used : 0;
  if (error == http::error::header_limit ||
      (had_header ? 0 : header_bytes_) + waiting > kMaxHeaderBytes) {
    refuse(431, fmt::format("a header may hold at most {} bytes", kMaxHeaderBytes));
  }
  if (error == http::error::body_limit) {
    refuse(413, fmt::format("a body may hold at most {} bytes", kMaxBodyBytes));
  }
  if (error && error != http::error::need_more) {
    refuse(400, "the request is not valid HTTP: " + error.message());
  }
  if (!had_header || is_whole()) check_fields();
  return used;
}

void Message::check_fields() {
  const auto& request = parser_.get();
  size_t fields = 0;
  field_bytes_ = request.target().size();
  for (const auto& field : request) {
    ++fields;
    field_bytes_ += sizeof field + field.name_string().size() + field.value().size();
  }
  if (fields > kMaxHeaderFields || field_bytes_ > 2 * kMaxHeaderBytes) {
    refuse(431, fmt::format("a header may hold at most {} fields and {} bytes", kMaxHeaderFields,
                            kMaxHeaderBytes));
  }
  // Beast takes a request with another coding to have no body, so that would be the next request.
  const size_t codings = request.count(http::field::transfer_encoding);
  const bool is_chunked =
      codings == 1 && boost::beast::iequals(request[http::field::transfer_encoding], "chunked");
  if (has_header() && codings > 0 && !(is_chunked && has_chunks())) {
    refuse(400, "the only Transfer-Encoding is chunked, over HTTP/1.1");
  }
}

// Where this request ends is in doubt, so none may follow it.
void Message::refuse(int status, const std::string& cause) {
  make_last();
  parser_.get().clear();
  field_bytes_ = 0;
  throw Rejection(status, cause);
}

std::optional<size_t> Message::declared_length() const {
  const auto length = parser_.content_length();
  return length ? std::optional(*length) : std::nullopt;
}

void Message::set_header(std::string_view name, std::string_view value) {
  headers_[std::string(name)] = value;
}

void Message::reply(int status, std::string_view content_type, BytesView body) {
  begin_whole(status, content_type, body.size());
  if (!is_head()) output_ += body;
}

void Message::reply_around(std::string_view content_type, BytesView head, BytesView middle,
                           BytesView tail, std::shared_ptr<const void> owner) {
  begin_whole(200, content_type, head.size() + middle.size() + tail.size());
  if (is_head()) return;
  output_ += head;
  if (middle.size() > kPieceBytes) {
    shared_ = {std::move(owner), middle, Bytes(tail)};
  } else {
    output_.append(middle).append(tail);
  }
}

void Message::begin_whole(int status, std::string_view content_type, size_t length) {
  set_header("Content-Length", std::to_string(length));
  // The rest of an unread body would be taken for the next request.
  keeps_alive_ = !is_last_ && is_whole() && parser_.keep_alive();
  begin(status, content_type);
}

void Message::stream(std::string_view content_type, BytesView first, Source rest) {
  if (!rest && !has_chunks()) return reply(200, content_type, first);
  if (!is_head()) source_ = std::move(rest);
  // HTTP/1.0 has no chunks, and ends a body by closing.
  if (has_chunks()) set_header("Transfer-Encoding", "chunked");
  keeps_alive_ = !is_last_ && is_whole() && parser_.keep_alive() && has_chunks();
  begin(200, content_type);
  if (!is_head()) add_piece(first);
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
  fmt::format_to(out, "Date: {:%a, %d %b %Y %T} GMT\r\n", fmt::gmtime(time(nullptr)));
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
