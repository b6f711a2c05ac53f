#include "serve/errors.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/system/system_error.hpp>

#include "base/error.h"
#include "serve/json.h"

namespace tidecp::serve {
namespace {

int status_of(Code code) {
  switch (code) {
    case Code::kInvalid:
      return 400;
    case Code::kNotFound:
      return 404;
    case Code::kConflict:
      return 409;
    case Code::kGone:
      return 410;
    case Code::kTooLarge:
      return 413;
    case Code::kBusy:
      return 429;
    default:
      return 503;
  }
}

void report(Exchange& exchange, int status, std::string cause) {
  if (exchange.status() != 0) return;
  // A cause may quote the client's bytes, which need not be UTF-8.
  std::ranges::replace_if(cause, [](char c) { return (c & 0x80) != 0; }, '?');
  if (status == 429 || status == 503) exchange.set_header("Retry-After", "1");
  exchange.reply(status, kJsonType, to_text(json::object{{"error", cause}}));
}

}  // namespace

void reporting_errors(Exchange& exchange, absl::FunctionRef<void()> answer) {
  try {
    answer();
  } catch (const Rejection& rejection) {
    report(exchange, rejection.status(), rejection.what());
  } catch (const Error& error) {
    report(exchange, status_of(error.code()), error.what());
  } catch (const boost::system::system_error&) {
    throw;
  } catch (const std::exception& error) {
    spdlog::error("{} {} failed: {}", exchange.method(), exchange.target(), error.what());
    report(exchange, 503, error.what());
  }
}

}  // namespace tidecp::serve
