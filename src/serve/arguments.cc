#include "serve/arguments.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/error.h"
#include "flows/schema.h"

namespace tidecp::serve {
namespace {

[[noreturn]] void refuse_unknown(const Arguments& taken, std::string_view name, bool is_field) {
  std::vector<std::string_view> names;
  for (const Argument& argument : taken) {
    if ((argument.form == Argument::kField) == is_field) {
      names.push_back(argument.name);
    } else if (argument.name == name) {
      throw Error(Code::kInvalid, "give {} in {}", name,
                  is_field ? "the query, as ?name=value" : "the body, which is a JSON object");
    }
  }
  throw Error(Code::kInvalid, "unknown {} {}: this request takes {}",
              is_field ? "field" : "argument", flows::excerpt(name),
              names.empty() ? "none" : fmt::to_string(fmt::join(names, ", ")));
}

}  // namespace

Arguments of_a_read(Arguments own) {
  own.insert(own.end(), {{"allow_stale"}, {"min_version"}});
  return own;
}

Arguments with_body(std::initializer_list<std::string_view> fields, Arguments own) {
  for (const std::string_view name : fields) own.push_back({name, Argument::kField});
  return own;
}

bool has_body(const Arguments& taken) {
  return std::ranges::count(taken, Argument::kField, &Argument::form) > 0;
}

void check_field(const Arguments& taken, std::string_view name) {
  const auto is_it = [&](Argument it) { return it.name == name && it.form == Argument::kField; };
  if (std::ranges::none_of(taken, is_it)) refuse_unknown(taken, name, true);
}

void check_arguments(const Arguments& taken, boost::urls::params_view query) {
  std::vector<bool> is_given(taken.size());
  for (const auto& [name, value, has_value] : query) {
    if (name.empty() && !has_value) continue;  // A stray "?" or "&" asks for nothing.
    const auto argument = std::ranges::find(taken, name, &Argument::name);
    if (argument == taken.end() && std::ranges::count(taken, kAnyOther, &Argument::name) > 0)
      continue;
    if (argument == taken.end() || argument->form == Argument::kField) {
      refuse_unknown(taken, name, false);
    }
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
