/* Makes the file call argv[2] in the job's directory argv[1], or else each of its input. */
#include "file_calls.h"

int main(int count, char **words) {
    strcpy(root, words[1]);
    if (count > 2) return fputs(answer(words[2]), stdout) < 0;
    for (char call[LINE]; fgets(call, sizeof call, stdin); fflush(stdout)) fputs(answer(call), stdout);
}
