#include "serve/call.h"

#include <absl/strings/str_split.h>

#include <boost/url/parse.hpp>
#include <charconv>
#include <cmath>

#include "base/error.h"

namespace tidecp::serve {
namespace {

constexpr size_t kMostSegments = 16;  // More than any route has.

std::vector<std::string> split(std::string_view text, char separator) {
  return absl::StrSplit(absl::string_view(text.data(), text.size()), separator, absl::SkipEmpty());
}

template <class Number>
std::optional<Number> parse_number(const std::string& name, const std::optional<std::string>& text,
                                   Number least, Number most) {
  if (!text) return std::nullopt;
  Number value{};
  const char* end = text->data() + text->size();
  const auto [stop, error] = std::from_chars(text->data(), end, value);
  if (error == std::errc() && stop == end && value >= least && value <= most) return value;
  throw Error(Code::kInvalid, "{} must be a {}number from {} to {}, not '{:.40}'", name,
              std::is_integral_v<Number> ? "whole " : "", least, most, *text);
}

}  // namespace

Call::Call(Exchange& exchange) : exchange_(exchange) {
  const auto url = boost::urls::parse_uri_reference(exchange.target());
  if (!url) throw Error(Code::kInvalid, "the path or query is malformed; percent-encode it");
  url_ = *url;
  if (url_.segments().size() > kMostSegments) {
    throw Error(Code::kNotFound, "nothing is at {:.200}", exchange.target());
  }
  for (std::string segment : url_.segments()) path_.push_back(std::move(segment));
  if (!path_.empty() && path_.back().empty()) path_.pop_back();
}

bool Call::match(std::string_view pattern) {
  if (pattern == "/") return path_.empty();
  if (std::ranges::count(pattern, '/') != path_.size()) return false;
  const std::vector<std::string> parts = split(pattern, '/');
  PathArguments arguments;
  for (size_t i = 0; i < parts.size(); ++i) {
    if (parts[i].starts_with('{')) {
      const std::vector<std::string> name = split(parts[i].substr(1, parts[i].size() - 2), '=');
      if (name.size() > 1 && name[1] != path_[i]) return false;
      arguments.emplace(name[0], path_[i]);
    } else if (parts[i] != path_[i]) {
      return false;
    }
  }
  path_arguments_ = std::move(arguments);
  return true;
}

void Call::accept(Arguments taken) {
  check_arguments(taken, url_.params());
  taken_ = std::move(taken);
}

void Call::accept_body() {
  if (has_body(taken_)) {
    body_ = Body(exchange_.take_body(), taken_);
  } else {
    check_body_is_empty(exchange_.take_body());
  }
}

bool Call::takes(const std::string& name) const {
  return path_arguments_.contains(name) || std::ranges::count(taken_, name, &Argument::name) > 0;
}

void Call::insist_on_taking(const std::string& name) const {
  if (!takes(name)) throw std::logic_error("the route does not declare its argument " + name);
}

std::optional<std::string> Call::text(const std::string& name) const {
  insist_on_taking(name);
  if (path_arguments_.contains(name)) return path_arguments_.at(name);
  for (const auto& parameter : url_.params()) {
    if (parameter.key == name) return parameter.value;
  }
  return std::nullopt;
}

std::vector<std::string> Call::list(const std::string& name) const {
  insist_on_taking(name);
  std::vector<std::string> items;
  for (const auto& parameter : url_.params()) {
    if (parameter.key != name) continue;
    std::ranges::move(split(parameter.value, ','), std::back_inserter(items));
  }
  return items;
}

std::optional<uint64_t> Call::integer(const std::string& name, uint64_t least,
                                      uint64_t most) const {
  return parse_number(name, text(name), least, most);
}

std::optional<double> Call::real(const std::string& name, double least, double most) const {
  return parse_number(name, text(name), least, most);
}

bool Call::flag(const std::string& name) const {
  const std::string value = text(name).value_or("false");
  if (value == "true" || value == "True" || value == "1") return true;
  if (value == "false" || value == "False" || value == "0") return false;
  throw Error(Code::kInvalid, "{} must be true or false, not '{:.40}'", name, value);
}

Query Call::query() const {
  const bool is_latest = !takes("version") || text("version") == "latest";
  return {.version = is_latest ? std::nullopt : integer("version"),
          .allow_stale = flag("allow_stale"),
          .min_version = integer("min_version").value_or(0)};
}

void Call::reply(const json::value& document, int status) {
  exchange_.reply(status, kJsonType, to_text(document));
}

void Call::reply_with_list(std::string_view name, std::function<std::optional<json::value>()> next,
                           const json::object& other) {
  const std::string end = (other.empty() ? "]" : "], ") + to_text(other).substr(1);
  Exchange::Source more = [next = std::move(next), end, separator = ""](Bytes& out) mutable {
    while (out.size() < Exchange::kPieceBytes) {
      const std::optional<json::value> item = next();
      if (!item) {
        out += end;
        return false;
      }
      out.append(std::exchange(separator, ", ")).append(to_text(*item)).pop_back();
    }
    return true;
  };
  Bytes first = fmt::format(R"({{"{}": [)", name);
  if (!more(first)) return exchange_.reply(200, kJsonType, first);
  exchange_.stream(kJsonType, first, std::move(more));
}

Staleness Call::stamp(Version version, Staleness staleness) {
  // Rounding up keeps it an upper bound.
  staleness.seconds = std::ceil(staleness.seconds * 1000) / 1000;
  staleness.age_seconds = std::ceil(staleness.age_seconds * 1000) / 1000;
  exchange_.set_header("Tidecp-Version", std::to_string(version));
  exchange_.set_header("Tidecp-Staleness-Seconds", staleness.seconds == Staleness::kUnknown
                                                       ? "Infinity"
                                                       : fmt::format("{:.3f}", staleness.seconds));
  return staleness;
}

void Call::reply(const View& view, const json::value& document) {
  const std::string body = to_text(document);
  stamp(view);
  exchange_.reply(200, kJsonType, body);
}

}  // namespace tidecp::serve
