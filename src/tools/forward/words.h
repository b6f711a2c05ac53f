#pragma once

#include <boost/json/object.hpp>
#include <chrono>
#include <string>

#include "tools/client/plain.h"

namespace tidecp::forward {

using client::plain;

// An event in one line, such as "opened port_scan 7: src 192.0.2.1 dst 10.0.0.1 port 1,2,3 and 37
// more".
std::string summary_of(const boost::json::object& event);

// Turns a finding, or what it has gained, into its short form.
void shorten_lists(boost::json::object& item);
boost::json::object short_form(boost::json::object event);

// The time that is `ahead` of now, as RFC 3339 writes it.
std::string time_text(std::chrono::nanoseconds ahead = {});

}  // namespace tidecp::forward
