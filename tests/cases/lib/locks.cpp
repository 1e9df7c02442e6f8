// locks SECONDS DOUBLINGS MOST: a neighbour that has nothing to do with gracetree. Like a file server or a
// database, its processes take some record locks on files of their own, work for a moment, and close the
// files.
#include <fcntl.h>
#include <unistd.h>

#include <ctime>
#include <random>
#include <string>

int main(int, char** words) {
  const std::time_t end = std::time(nullptr) + std::stoi(words[1]);
  for (int i = 0; i < std::stoi(words[2]); ++i) fork();
  std::minstd_rand random(getpid());
  const std::string name = "records." + std::to_string(getpid());
  while (std::time(nullptr) < end) {
    const int file = open(name.c_str(), O_RDWR | O_CREAT, 0600);
    for (auto record = static_cast<off_t>(random() % std::stoi(words[3])); record > 0; --record) {
      const struct flock lock = {.l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = 2 * record, .l_len = 1};
      fcntl(file, F_SETLK, &lock);
    }
    usleep(random() % 1000);
    close(file);
  }
}
