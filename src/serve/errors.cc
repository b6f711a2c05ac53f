#include "serve/errors.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/system/system_error.hpp>
#include <map>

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

// The `code` of an error that has no name of its own.
std::string_view usual_name(int status) {
  static const std::map<int, std::string_view> names = {
      {400, "invalid"},         {401, "unauthorized"}, {403, "forbidden"},     {404, "not_found"},
      {405, "wrong_method"},    {408, "too_slow"},     {409, "conflict"},      {410, "gone"},
      {413, "too_large"},       {415, "wrong_type"},   {421, "wrong_cluster"}, {429, "busy"},
      {431, "header_too_large"}};
  const auto found = names.find(status);
  return found == names.end() ? "unavailable" : found->second;
}

void report(Exchange& exchange, int status, std::string cause, std::string_view name = {}) {
  if (exchange.status() != 0) return;
  // A cause may quote the client's bytes, which need not be UTF-8.
  std::ranges::replace_if(cause, [](char c) { return (c & 0x80) != 0; }, '?');
  if (status == 429 || status == 503) exchange.set_header("Retry-After", "1");
  if (name.empty()) name = usual_name(status);
  exchange.reply(status, kJsonType, to_text(json::object{{"error", cause}, {"code", name}}));
}

}  // namespace

void reporting_errors(Exchange& exchange, absl::FunctionRef<void()> answer) {
  try {
    answer();
  } catch (const Rejection& rejection) {
    report(exchange, rejection.status(), rejection.what(), rejection.name());
  } catch (const Error& error) {
    report(exchange, status_of(error.code()), error.what(), error.kind().name);
  } catch (const boost::system::system_error&) {
    throw;
  } catch (const std::exception& error) {
    spdlog::error("{} {} failed: {}", exchange.method(), exchange.target(), error.what());
    report(exchange, 503, error.what());
  }
}

}  // namespace tidecp::serve
