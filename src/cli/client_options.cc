#include "cli/client_options.h"

#include <absl/strings/ascii.h>

#include <cstdlib>
#include <fstream>

#include "base/error.h"

namespace tidecp::cli {

CLI::Option* ClientOptions::add_to(CLI::App& command) {
  CLI::Option* url =
      command
          .add_option("--url", urls, "A node of the cluster; repeat it, or use commas, for more")
          ->delimiter(',')
          ->allow_extra_args(false);
  command.add_option("--token-file", token_file,
                     "A file with the access token (default: $TIDECP_TOKEN)");
  command.add_option("--ca-file", ca_file, "The certificate that signed the nodes' own, for https")
      ->envname("TIDECP_CA_FILE");
  return url;
}

client::Credentials ClientOptions::credentials() const {
  std::string token;
  if (!token_file.empty()) {
    std::ifstream file(token_file);
    if (!std::getline(file, token))
      throw Error(Code::kInvalid, "cannot read a token from {}", token_file);
  } else if (const char* from_environment = std::getenv("TIDECP_TOKEN")) {
    token = from_environment;
  }
  absl::StripAsciiWhitespace(&token);
  return {token, ca_file};
}

}  // namespace tidecp::cli
