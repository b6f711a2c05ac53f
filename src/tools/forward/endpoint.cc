#include "tools/forward/endpoint.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <boost/json/serialize.hpp>
#include <boost/url.hpp>
#include <optional>
#include <thread>

#include "base/error.h"
#include "tools/client/connection.h"
#include "tools/forward/policy.h"

namespace tidecp::forward {
namespace {

std::optional<boost::urls::url_view> web_url(const std::string& url) {
  const auto parts = boost::urls::parse_uri(url);
  if (!parts || (parts->scheme() != "http" && parts->scheme() != "https") ||
      parts->encoded_host().empty() || parts->host() != parts->encoded_host() ||
      parts->has_userinfo() || (!parts->port().empty() && parts->port_number() == 0)) {
    return {};
  }
  return *parts;
}

boost::urls::url_view parts_of(const std::string& url) {
  if (const auto parts = web_url(url)) return *parts;
  throw Error(Code::kInvalid,
              "a receiver's URL is like https://host:port/path; a password goes in --header-file");
}

// A server answers 400 to each request with a header that RFC 9110 does not allow.
void check_header(const std::string& name, const std::string& value) {
  const auto fits_name = [](char c) {
    return absl::ascii_isalnum(c) ||
           std::string_view("!#$%&'*+-.^_`|~").find(c) != std::string::npos;
  };
  const auto fits_value = [](char c) { return c == '\t' || !absl::ascii_iscntrl(c); };
  if (!std::ranges::all_of(name, fits_name) || !std::ranges::all_of(value, fits_value)) {
    throw Error(Code::kInvalid,
                "--header-file has a line with a character that no header may have, such as a "
                "space or a quote in its name");
  }
}

}  // namespace

std::string console_url(const std::string& url) {
  const auto parts = web_url(url);
  if (!parts || parts->has_query() || parts->has_fragment()) {
    throw Error(Code::kInvalid,
                "--console-url is like https://host:port/path, with no password, ? or #");
  }
  return url.substr(0, url.size() - url.ends_with('/'));
}

Endpoint::Endpoint(const std::string& url, const HttpOptions& options)
    : url_(url),
      headers_{{"Content-Type", "application/json"}},
      client_(parts_of(url).scheme() == "https" ? options.ca_file : "", kPolicy.timeout) {
  for (const auto& [name, value] : options.headers) {
    check_header(name, value);
    const std::string lower = absl::AsciiStrToLower(name);
    if (lower != "content-type" && lower != "content-length") headers_[name] = value;
  }
}

void Endpoint::post(const boost::json::value& document) {
  std::this_thread::sleep_until(not_before_);
  const web::Answer answer = client_.post(url_, headers_, boost::json::serialize(document));
  if (answer.is_success()) return;
  const Duration wait = std::min(answer.retry_after, kPolicy.longest_retry_after);
  not_before_ = std::chrono::steady_clock::now() + wait;
  try {
    client::Response{.status = answer.status, .body = answer.body}.require_success();
  } catch (const Error& error) {
    if (error.code() == Code::kTooLarge) throw;
    const bool is_rejected = answer.status == 400 || answer.status == 422;
    std::string cause = error.what();  // The receiver's words must not make lines in the log.
    std::ranges::replace_if(cause, absl::ascii_iscntrl, ' ');
    throw Error(is_rejected ? Code::kInvalid : Code::kUnavailable, "{}{}", cause,
                wait > 0s ? ", and it asks for a pause" : "");
  }
}

}  // namespace tidecp::forward
