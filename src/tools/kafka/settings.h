#pragma once

#include <functional>
#include <map>
#include <span>
#include <string>

#include "base/types.h"

namespace tidecp::kafka {

// Settings of librdkafka, by name.
using Settings = std::map<std::string, std::string>;

// A topic, and who reads it.
struct Source {
  std::string brokers;
  std::string topic;
  Settings settings;
  std::string sensor;
  Duration patience = 10min;  // For the brokers and the topic to be there at the start.

  // Gives the newest id of the cluster that gets the flows. It is null in a dry run.
  std::function<std::string()> cluster;

  // Goes on past messages that the brokers have lost. It is off because their rows are then missing
  // for good, so turn it on once that loss is known. See journal/kafka.md.
  bool skips_gaps = false;
};

// Reads the NAME=VALUE lines of `file`, unless that is empty, and then `more`. Throws kInvalid.
Settings read_settings(const std::string& file, std::span<const std::string> more);

// Throws kInvalid unless Kafka allows the name.
void check_topic_name(const std::string& name);

}  // namespace tidecp::kafka
