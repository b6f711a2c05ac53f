#include "serve/arguments.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

#include "base/error.h"
#include "flows/schema.h"

namespace tidecp::serve {
namespace {

[[noreturn]] void refuse_unknown(const Arguments& taken, std::string_view name) {
  const auto names = taken | std::views::transform(&Argument::name);
  throw Error(Code::kInvalid, "unknown argument {}: this request takes {}", flows::excerpt(name),
              taken.empty() ? "none" : fmt::to_string(fmt::join(names, ", ")));
}

}  // namespace

Arguments of_a_read(Arguments own) {
  own.insert(own.end(), {{"allow_stale"}, {"min_version"}});
  return own;
}

void check_arguments(const Arguments& taken, boost::urls::params_view query) {
  std::vector<bool> is_given(taken.size());
  for (const auto& [name, value, has_value] : query) {
    if (name.empty() && !has_value) continue;  // A stray "?" or "&" asks for nothing.
    const auto argument = std::ranges::find(taken, name, &Argument::name);
    if (argument == taken.end()) refuse_unknown(taken, name);
    const Argument::Form form = argument->form;
    const bool is_list = form == Argument::kList || form == Argument::kListOrNone;
    if (!is_list && is_given[argument - taken.begin()]) {
      throw Error(Code::kInvalid, "{} is given twice, and takes one value", name);
    }
    is_given[argument - taken.begin()] = true;
    if ((form == Argument::kValue && value.empty()) ||
        (form == Argument::kList && value.find_first_not_of(',') == std::string::npos)) {
      throw Error(Code::kInvalid, "{} is empty: give it a value, or leave it out", name);
    }
  }
}

void check_body_is_empty(BytesView body) {
  std::string text(body);
  std::erase_if(text, [](char c) { return c == ' ' || c == '\t' || c == '\r' || c == '\n'; });
  if (body.size() <= kMostEmptyBodyBytes && (text.empty() || text == "{}")) return;
  throw Error(Code::kInvalid, "the body is not read, so give {} in the query, as ?name=value",
              flows::excerpt(body));
}

}  // namespace tidecp::serve
