#pragma once

#include "flows/text.h"

namespace tidecp::parsers {

using flows::consume;
using flows::contains;
using flows::lowered;
using flows::split_into;
using flows::to_absl;
using flows::trimmed;

// Takes the text up to the next space off `text`, with the spaces around it.
inline std::string_view take_word(std::string_view& text) {
  text = trimmed(text);
  const std::string_view word = text.substr(0, text.find(' '));
  text = trimmed(text.substr(word.size()));
  return word;
}

}  // namespace tidecp::parsers
